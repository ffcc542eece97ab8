"""One emptied disk and two exchanged addresses stop a cluster of three, although every node runs.

C and B stop together. C starts with an empty folder at B's address, and B with its own folder at
C's. A never restarts. A and B have every commit, but no leader is elected until an operator
declares C lost. Journal 610 gives a history that looks the same to A, and in which going on would
lose commits. With --control, nobody moves.
"""

import sys
import time

from _voters import main, stall, voters


def find(cluster):
    _, b, c = voters(cluster, 3)
    b.pause()
    c.kill()
    b.kill()
    c.wipe()
    if "--control" not in sys.argv:
        b.port, c.port = c.port, b.port
    c.start()
    time.sleep(3)
    b.start()
    return stall(cluster.nodes)


main(3, find)
