"""Every promise holds through each fault, and through any sequence of them."""

import contextlib
import os
import secrets
import shutil
import time
import zlib
from pathlib import Path
from random import Random

import pytest

from .nemesis import FAULTS, inflict
from .rig import Rig
from .workload import Workload

SOAK_S = float(os.environ.get("STRATUS_SOAK_S", 30 * 60))
FAULTS_IN_A_SEQUENCE = 30

#: What a cluster of as few as three machines is promised to come through.
SINGLE_FAULTS = [
    "kill",
    "wipe",
    "pause",
    "roll_back",
    "kill_everything",
    "kill_a_majority",
    "restart_everything_with_one_bad_disk",
    "cut_one_way",
    "stutter",
    "flap",
    "flip_bits",
    "fail_a_disk",
]


def endure(folder: Path, workload: Workload, faults: list[str], nodes: int = 7) -> None:
    seed, random = workload.seed, Random(workload.seed)
    with contextlib.closing(Rig(folder, workload, nodes)) as rig:
        rig.settle()
        for name in faults:
            print(f"seed {seed}: {name}", flush=True)
            inflict(name, rig, random)
        rig.verify()


@pytest.mark.parametrize("fault", FAULTS)
def test_promises_hold_through(fault: str, tmp_path: Path) -> None:
    endure(tmp_path, Workload(zlib.crc32(fault.encode())), [fault] * 2)


def test_promises_hold_on_three_machines(tmp_path: Path) -> None:
    endure(tmp_path, Workload(3), SINGLE_FAULTS, nodes=3)


@pytest.mark.soak
@pytest.mark.timeout(SOAK_S + 1800)
def test_promises_hold_through_random_sequences_of_faults(tmp_path: Path) -> None:
    """`STRATUS_SEED` repeats a sequence. It cannot repeat the processes' timing."""
    seed = int(os.environ.get("STRATUS_SEED", secrets.randbits(32)))
    end_s = time.monotonic() + SOAK_S
    while time.monotonic() < end_s:
        random = Random(seed)
        nodes = random.choice([3, 4, 5, 7, 7, 7, 12])
        few = [*SINGLE_FAULTS, "destroy_two_machines"] if nodes >= 5 else SINGLE_FAULTS
        faults = random.choices(list(FAULTS) if nodes >= 7 else few, k=FAULTS_IN_A_SEQUENCE)
        workload = random.choice([Workload(seed), Workload(seed, (24, 96, 128), rows=4000)])
        endure(tmp_path / str(seed), workload, faults, nodes)
        shutil.rmtree(tmp_path / str(seed))
        seed += 1
