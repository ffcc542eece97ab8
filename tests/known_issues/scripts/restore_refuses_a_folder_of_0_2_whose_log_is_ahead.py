"""`stratus restore` refuses a sound folder of 0.2.0 whose log was compacted in a later epoch.

A voter's node cannot save the epoch of the last start, while its log goes on and is compacted. The
backup of that folder looks like one that was copied over a later log. A label would tell them
apart, but 0.2.0 wrote none. So this script removes the labels from folders of the present release.
Journal 882 shows why the folder is not accepted.
"""

import subprocess
import sys

import numpy as np
from _client import adding
from _voters import main, simulation, voters

DETERMINISTIC = True


def compact_logs(cluster):
    """Logs about 2 MB, which is several times what a voter keeps."""
    for number in range(60):
        state, attrs = {"t": np.zeros(8, "f4")}, {"filler": "x" * 32_000}
        cluster.simulation(f"filler-{number}", adding(), state, attributes=attrs).delete()


def find(cluster):
    behind = voters(cluster, 3)[-1]
    simulation(cluster).run(3)
    for node in cluster.nodes:
        node.stop()
    (obstacle := behind.dir / "epochs.new").mkdir()
    for node in cluster.nodes:
        node.start()
    voters(cluster, 3)
    compact_logs(cluster)
    for node in cluster.nodes:
        node.stop()
    obstacle.rmdir()
    (behind.dir / "raft.label").unlink()
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first", behind.dir]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 or "from after the backup" in done.stderr, done.stderr
    return done.stderr.strip()


main(3, find)
