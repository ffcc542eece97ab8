"""A lost voter keeps its seat, if its machine returns empty in the place of a voter that is down.

X and Y stop, and exchange labels and addresses. X loses its disk before it has run there, and Y
stays down. That looks the same as the loss of Y's disk while X is down, so X's recruit replaces
Y's voter. Two more lost disks make three of five, and the cluster does not go on although Y
returns. See journal 1009.
"""

from _voters import main, simulation, stall, voters


def find(cluster):
    *rest, x, y = voters(cluster, 5)
    forecast = simulation(cluster)
    forecast.run(3)
    x.wipe()
    y.kill()
    voters(cluster, 3)
    x.machine, y.machine, x.port, y.port = y.machine, x.machine, y.port, x.port
    x.start()
    assert x in voters(cluster, 4)
    forecast.run(4)
    for node in rest[:2]:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    return stall(cluster.nodes)


main(5, find)
