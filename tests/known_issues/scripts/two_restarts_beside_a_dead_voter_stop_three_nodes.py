"""While one of three voters is dead, a restart of both others at once stops the cluster.

Journal 624 shows that they cannot tell this from an old disk beside a folder that was mislaid.
"""

from _voters import eventually, main, stall, voters

DETERMINISTIC = True


def find(cluster):
    *rest, dead = voters(cluster, 3)
    dead.kill()
    assert eventually(lambda: any(n["status"] == "down" for n in cluster.status()["nodes"]), 120)
    for node in rest:
        node.kill()
    for node in rest:
        node.start()
    return stall(rest)


main(3, find)
