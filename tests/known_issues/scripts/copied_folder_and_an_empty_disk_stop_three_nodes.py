"""Three voters restart, one on a sound copy of its folder and one with an empty disk, and wait.

Journal 1141 shows that they cannot tell the sound copy from an old one.
"""

import shutil

from _voters import main, put_back, stall, voters

DETERMINISTIC = True


def find(cluster):
    nodes = copied, emptied, _ = voters(cluster, 3)
    for node in nodes:
        node.pause()
    for node in nodes:
        node.kill()
    put_back(copied, shutil.copytree(copied.dir, cluster.dir / "copy"))
    emptied.wipe()
    for node in nodes:
        node.start()
    return stall(nodes)


main(3, find)
