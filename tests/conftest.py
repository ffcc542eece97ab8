"""Keeps the test processes from disturbing each other, and fixes the seeds of property tests."""

import os

import hypothesis
import pytest

from stratus.local import shares

pytest_plugins = ["node_logs"]

#: What a cluster with no `disk=` may use. A share of the free space would differ from run to run.
DISK_BYTES = 16 << 30

#: The folders that stage faults or check halos. Their small grids stand in for large
#: ones, so they are divided among nodes however quick they are. All others have users' defaults.
DIVIDED = {"ageing", "audit", "cluster", "known_issues", "power_cut", "random_models"}
#: So do the quotas' tests, whose sums count the pages of a fixed number of blocks.
DIVIDED |= {"test_quotas.py"}

# OpenBLAS starts a thread for each core before a test process has taken its share of them. On
# three cores, 32 spinning threads take 600 times as long as one. Workers inherit this variable.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# `make soak` draws new examples, with `--hypothesis-profile fresh`.
hypothesis.settings.register_profile("fresh", derandomize=False)
hypothesis.settings.register_profile("fixed", derandomize=True, database=None)
hypothesis.settings.load_profile("fixed")


def pytest_configure(config: pytest.Config) -> None:
    if worker := getattr(config, "workerinput", None):
        take_a_share(int(worker["workerid"].removeprefix("gw")), worker["workercount"])


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    is_divided = not DIVIDED.isdisjoint(item.path.parts[-2:])
    os.environ["STRATUS_TREAT_RUNS_AS_LARGE"] = str(int(is_divided))


def take_a_share(index: int, count: int) -> None:
    """Gives this process, and all that it starts, a share of the machine.

    Failure detectors use real time, so on shared cores another test's load looks like a fault.
    """
    cores = sorted(os.sched_getaffinity(0))
    # A process that replaces a crashed one has a higher index.
    start, end = (len(cores) * (index % count + it) // count for it in (0, 1))
    for thread in os.listdir("/proc/self/task"):  # noqa: PTH208
        os.sched_setaffinity(int(thread), cores[start : max(end, start + 1)])
    shares.MEMORY_FRACTION /= count
    free_share = shares.disk_bytes
    shares.disk_bytes = lambda nodes, folder: min(free_share(nodes, folder), DISK_BYTES // nodes)
