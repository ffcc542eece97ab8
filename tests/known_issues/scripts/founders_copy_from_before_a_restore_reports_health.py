"""After a restore, a copy from when the founder was alone passes for a healthy, empty cluster.

It has the former id, so it ignores the nodes that could show it to be old. See journal 1361.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from _voters import eventually, main, put_back, simulation, voters

import stratus

DETERMINISTIC = True


def find(cluster):
    founder = cluster.nodes[0]
    with tempfile.TemporaryDirectory() as scratch:
        founder.kill()
        copy = shutil.copytree(founder.dir, Path(scratch, "copy"))
        founder.start()
        for _ in range(2):
            cluster.add_node()
        cluster.wait()
        nodes = voters(cluster, 3)
        simulation(cluster).run(3)
        for node in nodes:
            node.stop()
        command = [sys.executable, "-m", "stratus", "restore", "--name", "first"]
        subprocess.run([*command, *(node.dir for node in nodes)], check=True)
        for node in nodes:
            node.start()
        cluster.wait()
        voters(cluster, 3)
        put_back(founder, copy)
    founder.start()
    if not eventually(lambda: founder.health() == 200, 60):
        return None
    with stratus.connect(founder.url, cluster.token, discover=False) as client:
        is_empty = not client.status()["simulations"]
    return is_empty and "the founder is healthy, and its status lists no simulation"


main(1, find)
