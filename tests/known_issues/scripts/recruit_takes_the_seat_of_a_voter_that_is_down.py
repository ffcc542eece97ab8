"""A lost voter can keep its seat, if its machine had taken the label and the address of another.

X and Y exchange labels and addresses, and Y stays down. X loses its disk. Both voters are then
recorded at one place, and X's recruit may replace Y's. Two more lost disks make three of five, and
the cluster refuses to go on although Y returns. See journal 1008.
"""

import time

from _voters import eventually, main, simulation, stall, voters


def count_down(cluster):
    return sum(node["status"] == "down" for node in cluster.status()["nodes"])


def is_voting(cluster, node):
    return any(it["voter"] and it["url"] == node.url for it in cluster.status()["nodes"])


def find(cluster):
    *rest, x, y = voters(cluster, 5)
    forecast = simulation(cluster)
    forecast.run(3)
    x.kill()
    y.kill()
    assert eventually(lambda: count_down(cluster) == 2, 120)
    x.machine, y.machine, x.port, y.port = y.machine, x.machine, y.port, x.port
    for iteration in 4, 5:
        x.start()
        x.wait()
        assert eventually(lambda: is_voting(cluster, x), 120)
        forecast.run(iteration)
        # The membership records where X is, or replaces it, within a fraction of this time.
        time.sleep(3)
        if iteration == 4:
            x.wipe()
    for node in rest[:2]:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    return stall(cluster.nodes)


main(5, find)
