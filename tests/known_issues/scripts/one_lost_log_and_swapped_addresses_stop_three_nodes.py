"""One lost log and two exchanged addresses stop a cluster of three, although every node runs.

All stop together. C loses only its log, so its folder still says whose log that was. B and C start
at each other's addresses, and no leader is elected until an operator declares C lost. Journal 1010
gives a history that looks the same, and in which going on loses commits. With --control, nobody
moves.
"""

import sys

from _voters import main, stall, voters


def find(cluster):
    _, b, c = voters(cluster, 3)
    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
    (c.dir / "raft.redb").unlink()
    if "--control" not in sys.argv:
        b.port, c.port = c.port, b.port
    for node in cluster.nodes:
        node.start()
    return stall(cluster.nodes)


main(3, find)
