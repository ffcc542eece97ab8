"""What a client holds while it moves a state, by the peak of its resident memory."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

import stratus
from stratus.models import letkf

MEMBERS, SHAPE = 5, (40, 250, 250)
FIELDS = stratus.TwinExperiment.fields


def growth_bytes(work):
    def status_bytes(key):
        words = Path("/proc/self/status").read_text().split()
        return 1024 * int(words[words.index(key) + 1])

    Path("/proc/self/clear_refs").write_text("5")
    before = status_bytes("VmRSS:")
    work()
    return status_bytes("VmHWM:") - before


def in_new_process(function, *arguments):
    """Memory that earlier tests have freed would hide the growth."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def cycle_files(url, token, small, large):
    cluster, model = stratus.connect(url, token), letkf(MEMBERS, 1, FIELDS, dtype="f4")

    def cycle(name, paths, shape):
        sim = cluster.simulation(name, model, paths, grid=stratus.Grid(shape))
        sim.assign(paths)
        stratus.MemberFiles(paths[::-1]).write(sim.read())

    cycle("warm", small, (4, 8, 8))
    return growth_bytes(lambda: cycle("large", large, SHAPE))


def test_a_client_holds_at_most_two_members_of_an_ensemble_in_files(tmp_path):
    small = stratus.TwinExperiment(tmp_path / "small", MEMBERS, (4, 8, 8)).paths
    large = stratus.TwinExperiment(tmp_path / "large", MEMBERS, SHAPE).paths
    with stratus.LocalCluster(nodes=3, disk="20GB") as cluster:
        grown = in_new_process(cycle_files, cluster.nodes[0].url, cluster.token, small, large)
    assert grown < 2 * np.prod(SHAPE) * 4 * len(FIELDS)
