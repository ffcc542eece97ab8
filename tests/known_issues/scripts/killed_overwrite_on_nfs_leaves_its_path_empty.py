"""An overwrite is killed between its two renames, where folders cannot be exchanged."""

import signal
import subprocess
import sys

from _client import adding, main

DETERMINISTIC = True
OVERWRITE = """
import os, signal, sys, stratus, stratus.client.exports
stratus.client.exports._exchange = lambda *_: False
def hook(event, arguments):
    if event == "os.rename" and os.path.basename(arguments[0]) == "new":
        signal.raise_signal(signal.SIGKILL)
sys.addaudithook(hook)
stratus.connect(sys.argv[1]).open("backed-up").export(sys.argv[2], overwrite=True)
"""


def find(cluster, folder):
    path = cluster.simulation("backed-up", adding(), {"t": [0, 0]}).export(folder / "backup.zarr")
    killed = subprocess.run([sys.executable, "-c", OVERWRITE, cluster.dir, path])
    assert killed.returncode == -signal.SIGKILL
    return None if path.exists() else "other programs find no export at the path"


main(find)
