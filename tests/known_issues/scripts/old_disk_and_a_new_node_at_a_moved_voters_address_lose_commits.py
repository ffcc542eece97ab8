"""One old disk loses commits, if a new node has the machine and the address of a voter that moved.

B is down while A and C commit. Then all restart: A from a snapshot, and an empty folder where C
was. C's own folder is intact, and is not started yet. A and B take C's disk for lost, and go on.
Journal 610 shows that waiting would stop every cluster of three that restarts with one empty disk.
"""

from _voters import copy_folder, forgotten_commits, main, roll_back, simulation, voters


def find(cluster):
    a, b, c = voters(cluster, 3)
    forecast = simulation(cluster)
    forecast.run(3)
    copy_folder(a, cluster.dir / "old")
    b.kill()
    forecast.run(6)
    c.kill()
    roll_back(a, cluster.dir / "old")
    c.dir.rename(cluster.dir / "moved")
    for node in (a, b, c):
        node.start()
    return forgotten_commits(cluster, b, 6)


main(3, find)
