"""What the scripts about voters share."""

import contextlib
import shutil
import sys
import time
import traceback
import urllib.error
import urllib.request

import numpy as np
from _client import adding

import stratus

#: How long a cluster is given to do what it should. It needs about two seconds.
PATIENCE_S = 20


def eventually(condition, seconds=PATIENCE_S):
    """The first true result of `condition`, or `None` after `seconds`."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(stratus.Error):
            if result := condition():
                return result
        time.sleep(0.2)
    return None


def complaint(node):
    try:
        urllib.request.urlopen(node.url + "/v1/health", timeout=5).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    return ""


def voters(cluster, count):
    """The nodes that vote, once there are `count`."""

    def ready():
        addresses = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
        return len(addresses) == count and [n for n in cluster.nodes if n.address in addresses]

    found = eventually(ready, 120)
    assert found, f"there are not {count} voters"
    return found


def simulation(cluster):
    return cluster.simulation("forecast", adding(), {"t": np.zeros(8, "f4")})


def copy_folder(node, to):
    node.pause()
    shutil.copytree(node.dir, to, ignore=shutil.ignore_patterns("*.new"))
    node.resume()


def put_back(node, copy):
    node.wipe()
    shutil.copytree(copy, node.dir)


def roll_back(node, copy):
    """Gives the files their earlier bytes and keeps their inodes, as a disk's snapshot does."""
    node.kill()
    for path in node.dir.iterdir():
        if path.is_file() and not (copy / path.name).exists():
            path.unlink()
    shutil.copytree(copy, node.dir, dirs_exist_ok=True)


def forgotten_commits(cluster, node, confirmed):
    """A description of the defect, if `node` says that the newest commit is before `confirmed`."""
    if not eventually(lambda: node.health() == 200):
        return None
    with stratus.connect(node.url, cluster.token, discover=False) as client:
        newest = client.open("forecast").committed
    return newest < confirmed and f"the newest commit is {newest}, after {confirmed} was confirmed"


def stall(nodes):
    """A description of the defect, unless all of `nodes` become healthy."""
    if eventually(lambda: all(node.health() == 200 for node in nodes)):
        return None
    return f"after {PATIENCE_S} s the nodes say {[complaint(node) for node in nodes]}"


def main(nodes, find):
    """Runs `find(cluster)`, which returns a description of the defect or a false value."""
    try:
        with stratus.LocalCluster(nodes, threads=1) as cluster:
            defect = find(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"DEFECT: {defect}" if defect else "The bug did not show.")
    sys.exit(1 if defect else 0)
