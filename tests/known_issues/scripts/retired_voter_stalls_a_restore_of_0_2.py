"""A restore waits if a backup of 0.2.0 is copied over the folder of a voter that came and went.

The folders were not emptied first. A node that was a voter only after the backup keeps the mark of
its retirement, which tells the restored voters of a newer log. `stratus restore` would see that
from the folder's label, but 0.2.0 wrote none. So this script removes the labels from folders of the
present release. Journal 879 shows why the mark is not deleted.
"""

import shutil
import subprocess
import sys

from _voters import eventually, main, simulation, stall, voters


def stop_without_labels(cluster):
    for node in cluster.nodes:
        node.stop()
        (node.dir / "raft.label").unlink()


def move_vote(cluster, source, target):
    source.kill()
    assert eventually(lambda: target in voters(cluster, 3), 120)
    source.start()
    cluster.wait()


def is_marked(node):
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first", node.dir]
    return subprocess.run(command).returncode == 0


def find(cluster):
    voter = voters(cluster, 3)[-1]
    spare = cluster.add_node()
    simulation(cluster).run(3)
    cluster.wait()
    stop_without_labels(cluster)
    for node in cluster.nodes:
        shutil.copytree(node.dir, cluster.dir / "backup" / str(node.index))
    for node in cluster.nodes:
        node.start()
    cluster.wait()
    move_vote(cluster, voter, spare)
    move_vote(cluster, spare, voter)
    assert eventually(lambda: "voter=None" in spare.log.read_text(), 120), "it was not retired"
    stop_without_labels(cluster)
    for node in cluster.nodes:
        shutil.copytree(cluster.dir / "backup" / str(node.index), node.dir, dirs_exist_ok=True)
    if not all(is_marked(node) for node in cluster.nodes):
        return None
    for node in reversed(cluster.nodes):
        node.start()
    return stall(cluster.nodes)


main(3, find)
