"""A pinned commit that is past its retention has two copies, and two lost disks can take both.

Journal 863 says what a third copy would need.
"""

import numpy as np
from _client import adding
from _leases import ask, pin
from _voters import eventually, main, voters


def find(cluster):
    voters(cluster, 5)
    sim = cluster.simulation("forecast", adding(), {"t": np.zeros(1 << 20, "f4")}, retention=0)
    sim.run(until=49)
    cells = pin(cluster, 49)
    sim.run(until=51)
    assert eventually(lambda: sim.status()["oldest"] == 50)
    assert eventually(lambda: cluster.status()["lacking_copies"] == 0)
    assert ask(cluster, "GET", cells)[0] == 200
    for node in cluster.nodes[3:]:
        node.kill()
    for node in cluster.nodes[3:]:
        node.wipe()
        node.start()
    status = eventually(lambda: {ask(cluster, "GET", cells)[0]} & {200, 410})
    assert status, "the cluster has not recovered"
    return status == {410} and "the commit answers 410 within its lease"


main(5, find)
