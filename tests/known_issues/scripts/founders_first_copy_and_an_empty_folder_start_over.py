"""A copy from before anyone joined the founder, and an empty folder, make a second cluster.

The other three machines are off. The founder sees what it would see at the first join of a cluster
that never had any other node. See journal 1491.
"""

import shutil

from _voters import eventually, main, simulation, voters

DETERMINISTIC = True


def find(cluster):
    (founder,) = cluster.nodes
    founder.pause()
    copy = shutil.copytree(founder.dir, cluster.dir / "copy")
    founder.resume()
    for _ in range(4):
        emptied = cluster.add_node()
    voters(cluster, 5)
    simulation(cluster).run(3)
    for node in cluster.nodes:
        node.kill()
    founder.wipe()
    emptied.wipe()
    shutil.copytree(copy, founder.dir)
    founder.start()
    emptied.start()
    if eventually(lambda: founder.health() == 200) and not cluster.status()["simulations"]:
        return "the founder is healthy, and lists no simulation"


main(1, find)
