"""A pickle holds no token. It works for its maker's processes, and for nobody else's."""

import os
import pickle
import subprocess
import sys

import pytest
import xarray as xr

import stratus
from cluster.cases import nudging
from stratus.client import credential
from stratus.client.credential import Credential

LOAD = "import pickle, sys; print(float(pickle.load(sys.stdin.buffer).t.sum()))"


def load(saved, **environment):
    how = {"env": os.environ | environment, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return subprocess.run([sys.executable, "-c", LOAD], input=saved, **how).stdout.decode()


@pytest.mark.parametrize("through_zarr", [False, True])
def test_a_saved_dataset_needs_its_makers_token(cluster, name, tmp_path, monkeypatch, through_zarr):
    ada = stratus.connect(cluster.url, token=cluster.create_token(name))
    sim = ada.simulation(name, nudging(), {"t": 3}, shape=(2, 2, 2))
    state = sim.read()
    if through_zarr:
        state = xr.open_zarr(sim.url(), storage_options=ada.storage_options)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "ada"))
    assert ada.token.encode() not in (saved := pickle.dumps(state))
    assert [path.stat().st_mode & 0o077 for path in tmp_path.glob("ada/stratus/tokens/*")] == [0]
    assert "24.0" in load(saved)
    elsewhere = str(tmp_path / "bo")
    refusal = "401" if through_zarr else "AccessError: A pickle holds no token"
    assert refusal in load(saved, XDG_STATE_HOME=elsewhere)
    assert "24.0" in load(saved, XDG_STATE_HOME=elsewhere, STRATUS_TOKEN=ada.token)
    assert "24.0" in load(pickle.dumps(state.load()), XDG_STATE_HOME=elsewhere)


def test_a_token_from_a_file_is_copied_nowhere(cluster, name, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    state = cluster.simulation(name, nudging(), {"t": 3}, shape=(2, 2, 2)).read()
    assert cluster.token.encode() not in pickle.dumps((cluster, state))
    assert "24.0" in load(pickle.dumps(state))
    assert not list(tmp_path.iterdir())


def test_pickling_leaves_no_token_on_disk(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    saved = pickle.dumps(Credential.of("stratus_pickled"))
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert not any("stratus_pickled" in path.read_text() for path in files)
    monkeypatch.setattr(credential, "_known", {})
    with pytest.raises(stratus.AccessError):
        _ = Credential(files[0].name, None).secret
    assert pickle.loads(saved).secret == "stratus_pickled"


@pytest.mark.parametrize("text", ['{"secret": "stratus_pickled"}', '{"encrypted": "00"}', ""])
def test_pickling_replaces_a_plain_or_damaged_file(text, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    pickle.dumps(Credential.of("stratus_pickled"))
    (file,) = tmp_path.glob("stratus/tokens/*")
    encrypted = file.read_text()
    file.write_text(text)
    pickle.dumps(Credential.of("stratus_pickled"))
    assert file.read_text() == encrypted
