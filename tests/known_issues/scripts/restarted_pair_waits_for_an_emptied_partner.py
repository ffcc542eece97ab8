"""A cluster of two that restarts with one empty disk waits for `stratus declare-lost`.

Journal 610 shows that the survivor cannot tell its disk from a copy made before the cluster grew.
"""

from _voters import main, stall, voters

DETERMINISTIC = True


def find(cluster):
    survivor, emptied = voters(cluster, 2)
    survivor.kill()
    emptied.wipe()
    survivor.start()
    emptied.start()
    return stall(cluster.nodes)


main(2, find)
