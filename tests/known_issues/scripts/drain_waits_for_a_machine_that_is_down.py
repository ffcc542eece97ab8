"""A voter's drain does not end while the only machine that could take its vote is down.

Journal 615 shows that ending it would break the promise about the number of voters.
"""

import signal

from _voters import PATIENCE_S, eventually, main, voters


def find(cluster):
    voting = voters(cluster, 3)
    (spare,) = [node for node in cluster.nodes if node not in voting]
    spare.kill()
    voting[-1].signal(signal.SIGTERM)
    has_ended = eventually(lambda: not voting[-1].running)
    return not has_ended and f"two machines stay, and the drain goes on after {PATIENCE_S} s"


main(4, find)
