"""Writes the golden folder of the present version, with its recording: `make golden`.

The key and the tokens in it belong to this test cluster alone.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import stratus
from formats import contents, recording, since_format_9, since_format_11

#: Each cycle adds 10 batches and 30 commits. Six cycles move the oldest batch ids, commit records
#: and readings out of the ledger and into the tables, whose files have formats too.
CYCLES = 6
BATCHES_PER_CYCLE = 10
ITERATIONS_PER_CYCLE = 30
RETENTION = 20
#: Voters replace their log by a snapshot of the ledger when the log exceeds 8 MiB.
PADDING_BYTES = 1_000_000
PADDING_ENTRIES = 9
ROLES = {"ada": "write", "ada:laptop": "read", "boss": "admin", "gone": "write"}


def observe(sim: stratus.Simulation, number: int, **booking: int) -> None:
    sim.observe(
        recording.batch(number), id=f"{'booked' if booking else 'scan'}-{number}", **booking
    )


def run_cycles(cluster: stratus.Cluster) -> stratus.Simulation:
    grid = stratus.Grid.around(35.3, -97.3, shape=contents.SHAPE, spacing=500)
    options = {"retention": RETENTION, "readers": ["ada"], "attributes": {"title": "golden"}}
    main = cluster.simulation(
        "main", contents.pulled, contents.initial(), grid=grid, priority=1, **options
    )
    for cycle in range(CYCLES):
        for index in range(BATCHES_PER_CYCLE):
            observe(main, cycle * BATCHES_PER_CYCLE + index)
        main.run(until=(cycle + 1) * ITERATIONS_PER_CYCLE)
        if cycle == 0:
            main.tag("early", 25)
        if cycle == CYCLES - 2:
            force_snapshot(cluster)
    return main


def fill(cluster: stratus.Cluster, root: Path) -> dict[str, str]:
    """Creates the simulations and an export, and returns the tokens."""
    tokens = {name: cluster.create_token(name, role=role) for name, role in ROLES.items()}
    cluster.set_limits("ada", simulations=7)
    main = run_cycles(cluster)
    pq.write_table(pa.table(recording.batch(310, 50)), root / "volume.parquet")
    recording.send_unnamed(main, root)
    main.run(until=184)
    main.tag("late", 183)
    main.export(root / "export.zarr", 184)

    # The fork starts while batches of its parent are live, and then gets a batch of its own.
    with stratus.connect(cluster.url, tokens["ada"]) as ada:
        fork = ada.open("main").fork("fork")
        observe(fork, 101)
        fork.run(until=187)
        fork.fork("denial", without=["scan-101"]).run(until=190)
    # These are acknowledged, and have taken part in no iteration.
    observe(main, 102)
    observe(main, 103, at=190, lifetime=3)
    main.assign({"t": contents.initial()["t"]}, id="forecast", at=192)

    ordered = cluster.simulation(
        "ordered", contents.ordered, contents.initial(), periodic=True, retention=None
    )
    for number in 1, 0:
        observe(ordered, number)
    ordered.run(until=12)
    ordered.fork("deleted").delete()
    cluster.revoke_token("gone")
    return tokens


def force_snapshot(cluster: stratus.Cluster) -> None:
    """Fills the log, so that the folder has both a snapshot and later entries."""
    attributes = {"padding": "x" * PADDING_BYTES}
    for index in range(PADDING_ENTRIES):
        name = f"padding-{index}"
        cluster.simulation(
            name, contents.pulled, contents.initial(), attributes=attributes
        ).delete()


def copy_of_cluster(root: Path) -> Path:
    """Removes what belongs to this machine from the stopped cluster in `root`, and copies it."""
    shutil.rmtree(root / "cluster/logs")
    # The processes and paths in nodes.json mean nothing on another machine.
    record = json.loads((root / "cluster/nodes.json").read_text())
    for node in record["nodes"]:
        node.update(pid=None, dir=None)
    (root / "cluster/nodes.json").write_text(json.dumps(record))
    return shutil.copytree(root / "cluster", root / "copy")


def write_second_cluster(root: Path) -> None:
    (root / "archive").mkdir(parents=True)
    with contents.local_cluster(root / "cluster") as cluster:
        cluster.archive.set(root / "archive")
        since_format_11.fill(cluster)
        force_snapshot(cluster)
        since_format_11.go_on(cluster, 2)
        cluster.archive.wait()
        cluster.archive.unset()
    with contents.local_cluster(copy_of_cluster(root)) as cluster:
        expected = {"before": since_format_11.survey(cluster)}
        since_format_11.go_on(cluster, 3)
        expected["after"] = since_format_11.survey(cluster)
    shutil.rmtree(root / "copy")
    (root / "expected.json").write_text(json.dumps(expected))


def pack(root: Path, target: Path, tokens: dict[str, str]) -> None:
    """Records a copy of the stopped cluster in `root`, and writes all of `root` to `target`."""
    expected: dict = {"tokens": tokens}
    with contents.local_cluster(copy_of_cluster(root)) as cluster:
        expected["before"], cells = recording.survey(cluster)
        np.savez(root / "before.npz", **cells)
        added = expected["since_format_9"] = {"before": since_format_9.survey(cluster)}
        assert since_format_9.assign_half(cluster, 1)
        recording.go_on(cluster)
        added["after"] = since_format_9.survey(cluster)
        expected["after"], cells = recording.survey(cluster)
        np.savez(root / "after.npz", **cells)
    shutil.rmtree(root / "copy")
    (root / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(target, "x:xz") as archive:
        for path in sorted(root.iterdir()):
            archive.add(path, path.name)


def write(target: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch)
        (root / "archive").mkdir()
        with contents.local_cluster(root / "cluster", since_format_9.RACKS) as cluster:
            # These come before the snapshot, so that it has their parts of the ledger.
            cluster.archive.set(root / "archive")
            since_format_9.fill(cluster)
            assert since_format_9.assign_half(cluster, 0) is None
            tokens = fill(cluster, root)
            since_format_9.set_aside(cluster.open("set-aside"), 2)
            cluster.archive.wait()
            # The folder is opened at another path, where nothing would ever be archived or expire.
            cluster.archive.unset()
            since_format_9.fill_late_probes(cluster)
        write_second_cluster(root / since_format_11.FOLDER)
        pack(root, target, tokens)
    print(f"Wrote {target}: {target.stat().st_size:,} bytes.")


if __name__ == "__main__":
    if (target := contents.FOLDER / f"{stratus.__version__}.tar.xz").exists():
        sys.exit(f"{target.name} exists, and a release's folder is never written again.")
    write(target)
