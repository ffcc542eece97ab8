"""A restore is undone if a backup of 0.2.0 is copied over folders that only 0.2.0 has used.

A node that became a voter after the backup keeps its newer log, and that log wins.
`stratus restore` would see that from the folder's label, but 0.2.0 wrote none. So this script
removes the labels from folders of the present release. See journal 853.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from _voters import eventually, main, simulation, voters


def stop_without_labels(cluster):
    for node in cluster.nodes:
        node.stop()
        (node.dir / "raft.label").unlink(missing_ok=True)


def start(cluster):
    for node in cluster.nodes:
        node.start()


def give_the_spare_node_a_vote(cluster):
    before = voters(cluster, 5)
    before[-1].kill()
    assert eventually(lambda: set(voters(cluster, 5)) - set(before), 120)
    before[-1].start()
    cluster.wait()


def is_marked(node):
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first", node.dir]
    return subprocess.run(command).returncode == 0


def find(cluster):
    simulation(cluster).run(3)
    voters(cluster, 5)
    with tempfile.TemporaryDirectory() as backup:
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(node.dir, Path(backup, str(node.index)))
        start(cluster)
        cluster.wait()
        give_the_spare_node_a_vote(cluster)
        cluster.open("forecast").delete()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(Path(backup, str(node.index)), node.dir, dirs_exist_ok=True)
    if not all(is_marked(node) for node in cluster.nodes):
        return None
    start(cluster)
    assert eventually(lambda: any(node.health() == 200 for node in cluster.nodes), 120)
    if eventually(lambda: cluster.open("forecast").committed == 3):
        return None
    return "the simulation that was deleted after the backup has not come back"


main(6, find)
