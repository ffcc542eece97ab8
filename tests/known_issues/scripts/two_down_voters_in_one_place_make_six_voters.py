"""Two down voters that were last at one label and address both keep seats beside a recruit.

X takes the label and the address of Y, which is down, and then stops too. A new machine gets a vote
and replaces neither. Three of the six voters are no majority, so one more stop ends all commits
until a voter returns or is declared lost. See journal 1009.
"""

import time

from _voters import eventually, main, simulation, stall, voters


def count_down(cluster):
    return sum(node["status"] == "down" for node in cluster.status()["nodes"])


def find(cluster):
    *rest, x, y = voters(cluster, 5)
    forecast = simulation(cluster)
    x.kill()
    y.kill()
    assert eventually(lambda: count_down(cluster) == 2, 120)
    x.machine, x.port = y.machine, y.port
    x.start()
    voters(cluster, 4)
    forecast.run(1)
    x.kill()
    assert eventually(lambda: count_down(cluster) == 2, 120)
    spare = cluster.add_node()
    voters(cluster, 4)
    forecast.run(2)
    rest.pop().kill()
    # A leader without a majority steps down within a fraction of this time.
    time.sleep(8)
    return stall([*rest, spare])


main(5, find)
