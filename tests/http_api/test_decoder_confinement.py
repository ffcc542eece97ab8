"""The process that parses users' tables runs under a seccomp filter."""

import contextlib
import itertools
from pathlib import Path

import psutil

import stratus
from cluster.cases import eventually
from http_api.client import Client, parquet, table


def restrictions(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return [line for line in lines if line.startswith("Seccomp")]


def test_a_decoder_has_a_filter_that_its_node_lacks():
    with stratus.LocalCluster(2, threads=1) as cluster:
        admin = Client(cluster.nodes[0].url, cluster.token)
        sim, numbers = admin.simulation("fed"), itertools.count()

        def has_confined_decoder():
            admin.ok("POST", f"{sim}/batches/{next(numbers)}", parquet(table()))
            with contextlib.suppress(psutil.Error, OSError):
                return any(
                    "decode-batch" in child.cmdline()
                    and restrictions(child.pid) != restrictions(it.pid)
                    for it in cluster.nodes
                    for child in psutil.Process(it.pid).children()
                )
            return False

        eventually(has_confined_decoder)
