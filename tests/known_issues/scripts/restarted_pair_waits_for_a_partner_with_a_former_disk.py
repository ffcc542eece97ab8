"""A cluster of two that restarts with one disk from before its present voter waits for an operator.

That disk holds nothing of the present voter, so it counts as an empty one. See journal 874.
"""

import tempfile
from pathlib import Path

from _voters import copy_folder, main, put_back, simulation, stall, voters

DETERMINISTIC = True


def find(cluster):
    survivor, partner = voters(cluster, 2)
    forecast = simulation(cluster)
    with tempfile.TemporaryDirectory() as scratch:
        copy = Path(scratch, "copy")
        copy_folder(partner, copy)
        partner.wipe()
        partner.start()
        cluster.wait()
        voters(cluster, 2)
        forecast.run(3)
        survivor.kill()
        put_back(partner, copy)
    survivor.start()
    partner.start()
    return stall(cluster.nodes)


main(2, find)
