"""The original of a folder that was moved by copying loses commits, as a snapshot does.

A goes on from a copy of its folder. B is down while A and C commit. Then all restart: A on the
original that was left behind, and an empty folder where C was. Nothing was ever written to the
original that could show its age. See journal 1204.
"""

import shutil

from _voters import forgotten_commits, main, simulation, voters


def find(cluster):
    a, b, c = voters(cluster, 3)
    forecast = simulation(cluster)
    forecast.run(3)
    a.kill()
    original = a.dir.rename(cluster.dir / "original")
    shutil.copytree(original, a.dir)
    a.start()
    cluster.wait()
    voters(cluster, 3)
    b.kill()
    forecast.run(6)
    c.kill()
    a.wipe()
    original.rename(a.dir)
    c.dir.rename(cluster.dir / "moved")
    for node in (a, b, c):
        node.start()
    return forgotten_commits(cluster, b, 6)


main(3, find)
