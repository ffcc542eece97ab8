"""A voter cannot drain while another rack is down, if its own has no spare. See journal 1492."""

import signal

from _voters import eventually, main, simulation

DETERMINISTIC = True


def find(cluster):
    simulation(cluster).run(3)
    leaving, down = cluster.nodes[4], cluster.nodes[6:]
    for node in down:
        node.kill()
    # They have given up their votes by the time that they count as down.
    assert eventually(lambda: sum(it["status"] == "down" for it in cluster.status()["nodes"]) == 2)
    leaving.signal(signal.SIGTERM)
    if not eventually(lambda: not leaving.running):
        return "the drain does not end, although five other machines are up"


main(8, find, racks=list("aaaabbcc"))
