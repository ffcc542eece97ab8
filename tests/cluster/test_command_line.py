"""The `stratus` command, as installed."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from cluster.cases import assert_same_bits, eventually
from stratus import cli
from stratus.cli import login
from stratus.local import ports
from stratus.synthetic import SyntheticStorm

STRATUS = Path(sys.executable).with_name("stratus")

RADAR_JOB = """
import stratus
model = stratus.models.storm
grid = stratus.Grid.around(36.49, -97.59, shape=(3, 41, 41), spacing=1000)
initial = dict.fromkeys(model.state, 0)
"""


def command(*arguments, status=0, **environment):
    words = [STRATUS, *map(str, arguments)]
    done = subprocess.run(words, capture_output=True, text=True, env=os.environ | environment)
    assert done.returncode == status, done.stderr
    assert "Traceback" not in done.stderr
    return done.stderr if status else done.stdout


def test_every_command_has_help():
    for name in cli.stratus.commands:
        assert "usage" in command(name, "--help").lower()


def test_the_command_starts_without_the_heavy_libraries():
    script = "import sys, stratus.cli; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"numpy", "numba", "pyarrow", "xarray", "matplotlib"} & set(loaded)


def test_a_missing_cluster_is_an_error_that_says_what_to_do(tmp_path):
    assert "stratus up" in command("status", "--cluster", tmp_path, status=1)


@pytest.mark.parametrize("option", ["--nodes", "--machines"])
def test_up_refuses_a_cluster_that_could_never_commit(tmp_path, option):
    assert option in command("up", option, 1, "--cluster", tmp_path, status=2)


def test_up_keeps_the_limits_that_it_is_not_given_again(tmp_path):
    def limits_after_up(*options):
        command("up", "--nodes", 2, "--threads", 1, *options, "--cluster", tmp_path)
        try:
            nodes = stratus.connect(tmp_path).status()["nodes"]
        finally:
            command("down", "--cluster", tmp_path)
        return {(node["memory_bytes"], round(node["disk_bytes"], -6)) for node in nodes}

    assert limits_after_up("--memory", "256MiB", "--disk", "1GB") == {(256 << 20, 10**9)}
    assert limits_after_up("--disk", "500MB") == {(256 << 20, 5 * 10**8)}


def test_a_limit_with_no_user_is_refused(cluster):
    words = "token", "limits", "simulations=1", "--cluster", cluster.dir
    assert "Name the user" in command(*words, status=2)


def test_a_stopped_local_cluster_gets_only_a_brief_try(tmp_path, monkeypatch):
    stratus.LocalCluster(2, tmp_path).close()
    tries = []

    def connect(*arguments, timeout_s, **options):
        tries.append(timeout_s)
        return stratus.connect(*arguments, timeout_s=timeout_s, **options)

    monkeypatch.setattr(login, "connect", connect)
    with pytest.raises(stratus.UnavailableError, match="stratus up"):
        login.log_in(str(tmp_path), None, None)
    assert tries == [login.BRIEF_S]


def test_run_looks_for_its_files_before_it_makes_a_simulation(cluster, name, tmp_path):
    (tmp_path / "job.py").write_text(RADAR_JOB)
    (tmp_path / "scans").mkdir()
    words = [tmp_path / "job.py", tmp_path / "scans", "--name", name, "--cluster", cluster.dir]
    assert "no files" in command("run", *words, status=1)
    assert name not in command("list", "--cluster", cluster.dir)


def test_run_does_the_whole_job_from_a_folder_of_parquet(tmp_path):
    storm = SyntheticStorm((6, 40, 50), observations=3000, seed=1, batch_rows=1000)
    initial = storm.initial(*[slice(None)] * 3)
    xr.Dataset({n: (list("zyx"), v) for n, v in initial.items()}).to_netcdf(tmp_path / "first.nc")
    (tmp_path / "scans").mkdir()
    for n in range(storm.batches):
        pq.write_table(pa.table(storm.batch(0, n)), tmp_path / "scans" / f"{n}.parquet")
    options = ["--initial", tmp_path / "first.nc", "--nodes", 3, "-o", tmp_path / "out.zarr"]
    assert "3,000 observations in 3 batches" in command(
        "run", "storm", tmp_path / "scans", *options
    )
    batches = [(1, storm.batch(0, n)) for n in range(storm.batches)]
    expected = stratus.reference(stratus.models.storm, initial, batches, until=50)
    assert_same_bits(xr.open_zarr(tmp_path / "out.zarr"), expected)


@pytest.mark.filterwarnings("ignore")
def test_run_takes_radar_files_and_running_it_again_changes_nothing(cluster, name, tmp_path):
    import pyart

    (tmp_path / "job.py").write_text(RADAR_JOB)
    scan = shutil.copy(pyart.testing.CFRADIAL_PPI_FILE, tmp_path)
    words = ["run", tmp_path / "job.py", scan, "--name", name, "--cluster", cluster.dir]
    first = command(*words)
    assert "gates: off_grid" in first
    assert command(*words) == first
    assert cluster.open(name).read(50).dbz.max() > 10


def test_a_token_works_until_it_is_revoked(cluster):
    admin = {"STRATUS_CLUSTER": str(cluster.dir)}
    secret = command("token", "create", "grace:plots", "--role", "read", **admin).strip()
    grace = {"STRATUS_CLUSTER": cluster.url, "STRATUS_TOKEN": secret}
    assert "grace:plots  read" in command("token", "list", **admin)
    assert len(json.loads(command("status", "--json", **grace))["nodes"]) == 4
    command("token", "list", status=1, **grace)
    command("token", "limits", "grace", "disk_bytes=2GiB", "priority=default", **admin)
    assert "2,147,483,648" in command("token", "limits", **grace)
    command("token", "revoke", "grace:plots", **admin)
    assert "token" in command("status", status=1, **grace)


def test_nodes_started_by_hand_join_by_an_address_and_can_be_drained_or_removed(tmp_path):
    free, folder, nodes = ports.claim(tmp_path, 8, ()), tmp_path / "cluster", []
    command("init", folder, "--url", f"http://127.0.0.1:{free[4]}")
    command("found", tmp_path / "0")
    try:
        for n in range(4):
            words = ["node", "--dir", tmp_path / str(n), "--cluster", folder, "--machine", f"m{n}"]
            words += ["--listen", f"127.0.0.1:{free[n]}", "--http", f"127.0.0.1:{free[4 + n]}"]
            words += ["--join", f"127.0.0.1:{free[n - 1]}"] if n else []
            nodes.append(subprocess.Popen([STRATUS, *words]))
        eventually(lambda: "4 up" in command("status", "--cluster", folder))
        assert "draining" in command("drain", "m3", "--cluster", folder)
        assert nodes[3].wait() == 0
        eventually(lambda: "3 up" in command("status", "--cluster", folder))
        assert "drain it instead" in command("remove", "m2", "--cluster", folder, status=1)
        nodes[2].kill()
        eventually(lambda: "2 up" in command("status", "--cluster", folder))
        command("remove", "m2", "--cluster", folder)
        eventually(lambda: "m2" not in command("status", "--cluster", folder))
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def test_run_uses_the_cluster_that_the_other_commands_use(cluster, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("stratus-cluster").symlink_to(cluster.dir)
    Path("job.py").write_text(RADAR_JOB)
    command("run", "job.py", "--name", name, "--until", 1)
    assert cluster.open(name).committed == 1


@pytest.mark.parametrize(
    ("arguments", "status", "advice"),
    [
        ("run storm --until 1 -o out.nc", 2, "Zarr folder"),
        ("run storm --until 1 -o table.xlsx", 2, "not an export"),
        ("run storm --until 1 --plot nowhere/out.png", 2, "nowhere is not a folder"),
        ("run table.xlsx", 1, "nor a stock model (storm)"),
        ("run job.py table.xlsx --nodes 2", 1, "does not end in .parquet"),
        ("up --dir table.xlsx", 1, "Cannot make the folder"),
        ("up --dir https://a-node:7471", 1, "needs a cluster folder"),
    ],
)
def test_a_wrong_turn_gets_advice_and_leaves_nothing(
    arguments, status, advice, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("table.xlsx").write_text("x,t")
    Path("job.py").write_text(RADAR_JOB)
    assert advice in command(*arguments.split(), status=status)
    assert {path.name for path in tmp_path.iterdir()} == {"table.xlsx", "job.py"}


def test_founding_is_a_step_of_its_own_that_cannot_be_repeated(cluster, tmp_path):
    words = ["--cluster", cluster.dir, "--dir", tmp_path / "node", "--found"]
    words += ["--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]
    assert "stratus found" in command("node", *words, status=1)
    assert "belongs to a cluster" in command("found", cluster.nodes[0].dir, status=1)
    assert not (cluster.nodes[0].dir / "may-found").exists()


def test_a_node_refuses_a_token_that_could_be_guessed(tmp_path):
    command("init", tmp_path)
    (tmp_path / "token").write_text("secret\n")
    words = ["--cluster", tmp_path, "--dir", tmp_path / "node"]
    words += ["--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]
    assert "short enough to guess" in command("node", *words, status=1)
