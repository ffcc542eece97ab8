"""One emptied disk and two exchanged addresses stop a cluster of three, although every node runs.

C and then B are stopped. C starts with an empty folder at B's address, and B with its own folder at
C's. A never restarts. A and B have every commit, but no leader is elected until an operator
declares C lost. Journal 610 gives a history that looks the same to A, and in which going on would
lose commits. With --control, nobody moves.
"""

import sys
import time
import urllib.error
import urllib.request

import stratus


def health(node):
    try:
        return urllib.request.urlopen(node.url + "/v1/health", timeout=5).read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


with stratus.LocalCluster(nodes=3, threads=1, timeout_s=30) as cluster:
    a, b, c = cluster.nodes
    while sum(node["voter"] for node in cluster.status()["nodes"]) < 3:
        time.sleep(0.2)
    c.kill()
    time.sleep(3)
    b.kill()
    c.wipe()
    if "--control" not in sys.argv:
        b.port, c.port = c.port, b.port
    c.start()
    time.sleep(3)
    b.start()
    deadline = time.monotonic() + 20
    while not all(node.health() == 200 for node in cluster.nodes):
        if time.monotonic() > deadline:
            print(f"DEFECT: after 20 s with every node running, A says {health(a)}")
            sys.exit(1)
        time.sleep(0.5)
print("ok")
