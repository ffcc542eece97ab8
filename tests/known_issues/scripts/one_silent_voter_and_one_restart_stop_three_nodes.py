"""While one of three voters is silent, a restart of another stops the cluster.

Journal 610 shows that the restarted voter cannot be told from an old disk, whose newest commits
only the silent voter still has.
"""

from _voters import main, stall, voters

DETERMINISTIC = True


def find(cluster):
    running, restarted, silent = voters(cluster, 3)
    silent.pause()
    restarted.kill()
    restarted.start()
    return stall([running, restarted])


main(3, find)
