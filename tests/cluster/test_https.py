"""The client, and the login that it gives to xarray, work over HTTPS."""

import ssl
import subprocess

import pytest
import trustme
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging, observe
from stratus import binary
from stratus.folder import ClusterFolder
from stratus.local import ports


def install_certificate(issued, folder):
    issued.cert_chain_pems[0].write_to_path(folder / "chain")
    issued.private_key_pem.write_to_path(folder / "key")


@pytest.fixture
def secure(tmp_path):
    """Two nodes with a lab's certificate: a URL, the token, the CA's file and the CA."""
    lab, folder, free = trustme.CA(), ClusterFolder(tmp_path), ports.claim(tmp_path, 4, ())
    folder.init()
    lab.cert_pem.write_to_path(tmp_path / "lab.pem")
    install_certificate(lab.issue_cert("127.0.0.1"), tmp_path)
    nodes = []
    subprocess.run([binary.path(), "found", tmp_path / "0"], check=True)
    for n in range(2):
        role = f"--join=127.0.0.1:{free[0]}"
        words = [binary.path(), "run", role, "--cluster=.", f"--dir={n}", f"--machine={n}"]
        words += [f"--listen=127.0.0.1:{free[n]}", f"--http=127.0.0.1:{free[2 + n]}"]
        nodes.append(subprocess.Popen([*words, "--tls-cert=chain", "--tls-key=key"], cwd=tmp_path))
    yield f"https://127.0.0.1:{free[2]}", folder.token(), tmp_path / "lab.pem", lab
    for node in nodes:
        node.kill()
        node.wait()


def test_a_whole_job_runs_over_https_and_only_with_a_trusted_certificate(secure):
    (url, token, ca, _), case = secure, Case()
    cluster = stratus.connect(url, token, ca=ca)
    simulation = cluster.simulation("secure", nudging(), case.initial)
    sent = [observe(simulation, case.batch(0, rows=200_000), "radar")]
    simulation.run(2)
    expected = case.expected(nudging(), sent, 2)
    assert_same_bits(simulation.read(), expected)
    plain = xr.open_zarr(simulation.url(), storage_options=cluster.storage_options)
    assert_same_bits(plain, expected)
    with pytest.raises(stratus.AccessError, match="not trusted"):
        stratus.connect(url, token)


def test_an_address_whose_certificate_is_not_trusted_fails_no_call(secure):
    url, token, ca, _ = secure
    # The certificate is for the address, and not for this name.
    client = stratus.connect([url.replace("127.0.0.1", "localhost"), url], token, ca=ca)
    for _ in range(10):
        assert client.simulations() == []


def test_a_renewed_certificate_is_served_without_a_restart(secure, tmp_path):
    url, token, ca, lab = secure
    stratus.connect(url, token, ca=ca).close()
    install_certificate(renewed := lab.issue_cert("127.0.0.1"), tmp_path)
    address, wanted = ("127.0.0.1", int(url.rpartition(":")[2])), renewed.cert_chain_pems[0].bytes()
    eventually(lambda: ssl.get_server_certificate(address).split() == wanted.decode().split())
