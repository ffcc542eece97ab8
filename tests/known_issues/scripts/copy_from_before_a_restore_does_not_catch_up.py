"""A node on a copy of its folder from before `stratus restore` is ignored until it is emptied.

The restore gave the cluster a new id, and the copy has the former one. See journal 1343.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from _voters import main, put_back, simulation, stall, voters

DETERMINISTIC = True


def find(cluster):
    nodes = voters(cluster, 3)
    simulation(cluster).run(3)
    for node in nodes:
        node.stop()
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(nodes[0].dir, Path(scratch, "copy"))
        command = [sys.executable, "-m", "stratus", "restore", "--name", "first"]
        subprocess.run([*command, *(node.dir for node in nodes)], check=True)
        for node in nodes:
            node.start()
        cluster.wait()
        voters(cluster, 3)
        put_back(nodes[0], copy)
    nodes[0].start()
    return stall(nodes)


main(3, find)
