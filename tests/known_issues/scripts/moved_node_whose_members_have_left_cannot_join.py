"""A node that returns at a new address cannot join, if all the nodes that it knows have left.

Neither side has an address of the other. The node joins when `--join` names a present member.
"""

from _voters import eventually, main, stall, voters


def find(cluster):
    *first, away = voters(cluster, 3)
    away_id = away.id
    away.kill()
    new = [cluster.add_node() for _ in range(2)]
    eventually(lambda: cluster.remove(away_id) is None)
    for node in first:
        node.stop(drain=True)
    # This keeps the new nodes' addresses out of its `--join`.
    for node in new:
        node.advertise = first[0].address
    away.ip = "127.0.0.2"
    away.start()
    return stall([away])


main(3, find)
