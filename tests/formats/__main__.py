"""Writes the golden folder of the present version: `make golden`.

The file has the cluster folder, its archive, and `expected.json` with what clients saw last.
The key and the tokens in it belong to this test cluster alone.
"""

import json
import tarfile
import tempfile
from pathlib import Path

import stratus
from formats import contents

#: Each cycle adds 10 batches and 30 commits. Six cycles move the oldest batch ids and commit
#: records out of the ledger and into the batch and commit tables, whose files have formats too.
CYCLES = 6
BATCHES_PER_CYCLE = 10
ITERATIONS_PER_CYCLE = 30
RETENTION = 20
#: Voters replace their log by a snapshot of the ledger when the log exceeds 8 MiB.
PADDING_BYTES = 1_000_000
PADDING_ENTRIES = 9


def fill(cluster: stratus.Cluster) -> dict:
    """Creates the simulations, and returns the facts that a later version must find again."""

    def observe(sim: stratus.Simulation, number: int) -> None:
        sim.observe(contents.batch(f"scan-{number}"), id=f"scan-{number}")

    token = cluster.create_token("ada", role="write")
    cluster.set_limits("ada", simulations=7)
    options = {"retention": RETENTION, "readers": ["ada"], "attributes": {"title": "golden"}}
    main = cluster.simulation("main", contents.pulled, contents.initial(), **options)
    for cycle in range(CYCLES):
        for index in range(BATCHES_PER_CYCLE):
            observe(main, cycle * BATCHES_PER_CYCLE + index)
        main.run(until=(cycle + 1) * ITERATIONS_PER_CYCLE)
        if cycle == 0:
            main.tag("early", 25)
        if cycle == CYCLES - 2:
            force_snapshot(cluster)

    # The fork starts while batches of its parent are live, and then gets a batch of its own.
    observe(main, 100)
    main.run(until=main.committed + 4)
    fork = main.fork("fork")
    observe(fork, 101)
    fork.run(until=fork.committed + 3)
    # This batch is acknowledged, and has taken part in no iteration.
    observe(main, 102)

    ordered = cluster.simulation("ordered", contents.ordered, contents.initial())
    for number in 1, 0:
        observe(ordered, number)
    ordered.run(until=3)
    ordered.fork("deleted").delete()
    cluster.archive.wait()
    return {
        "token": token,
        "simulations": {sim.name: contents.facts(sim) for sim in (main, fork, ordered)},
    }


def force_snapshot(cluster: stratus.Cluster) -> None:
    """Fills the log, so that the folder has both a snapshot and later entries."""
    attributes = {"padding": "x" * PADDING_BYTES}
    for index in range(PADDING_ENTRIES):
        name = f"padding-{index}"
        cluster.simulation(
            name, contents.pulled, contents.initial(), attributes=attributes
        ).delete()


def main() -> None:
    target = contents.FOLDER / f"{stratus.__version__}.tar.xz"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        with contents.local_cluster(folder) as cluster:
            Path(scratch, "archive").mkdir()
            cluster.archive.set(Path(scratch, "archive"))
            expected = fill(cluster)
        # The processes and paths in nodes.json mean nothing on another machine.
        record = json.loads((folder / "nodes.json").read_text())
        for node in record["nodes"]:
            node.update(pid=None, dir=None)
        (folder / "nodes.json").write_text(json.dumps(record))
        Path(scratch, "expected.json").write_text(json.dumps(expected))
        with tarfile.open(target, "w:xz") as archive:
            for path in sorted(folder.iterdir()):
                if path.name != "logs":
                    archive.add(path, f"cluster/{path.name}")
            archive.add(Path(scratch, "archive"), "archive")
            archive.add(Path(scratch, "expected.json"), "expected.json")
    print(f"Wrote {target}: {target.stat().st_size:,} bytes.")


if __name__ == "__main__":
    main()
