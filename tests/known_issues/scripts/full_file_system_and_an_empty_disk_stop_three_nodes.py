"""Three voters restart, one from a file system that took no new file and one with an empty disk.

They wait, because a copy could have been written into that folder unnoticed (journal 1202).
"""

import itertools
import subprocess

from _voters import eventually, main, stall, voters

DETERMINISTIC = True


def refuse_new_stamps(cluster, node):
    """A folder in the draft's place makes the same call fail as a lack of inodes does."""
    draft, stale, names = (
        node.dir / "raft.stamp.new",
        node.dir / "raft.stamp.stale",
        itertools.count(),
    )
    assert eventually(lambda: subprocess.run(["mkdir", draft]).returncode == 0)
    assert eventually(lambda: cluster.create_token(f"token-{next(names)}") and stale.exists())


def find(cluster):
    nodes = full, emptied, _ = voters(cluster, 3)
    refuse_new_stamps(cluster, full)
    for node in nodes:
        node.pause()
    for node in nodes:
        node.kill()
    emptied.wipe()
    for node in nodes:
        node.start()
    return stall(nodes)


main(3, find)
