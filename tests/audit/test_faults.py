"""Every promise holds under load through each fault, and through random sequences of faults."""

import os
import random
import secrets
import shutil
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest

import stratus

from . import record, runs, workload
from .nemesis import FAULTS, Nemesis
from .promises import check
from .report import report
from .scenarios import SCENARIOS, Scenario

SMALL = SCENARIOS["small"]
SOAK_S = float(os.environ.get("STRATUS_SOAK_S", 30 * 60))
SOAK_RUN_S = 300


@contextmanager
def audited(folder: Path, seed: int, scenario: Scenario) -> Iterator[Nemesis]:
    """Runs the load while the caller injects faults, and then checks the record."""
    with runs.under_load(folder, seed, runs.installed_program(), scenario) as nemesis:
        nemesis.load.await_progress()
        yield nemesis
    events = record.load(folder / runs.RECORD)
    assert report(events, check(events)) == 0, f"seed {seed}: see {folder}"


def inject_in_turn(folder: Path, faults: Sequence[str], nodes: int) -> None:
    seed = zlib.crc32(" ".join(faults).encode())
    with audited(folder, seed, replace(SMALL, nodes=nodes)) as nemesis:
        for name in faults:
            nemesis.inject(name)
            nemesis.load.await_progress()
            nemesis.settle()


@pytest.mark.parametrize("fault", FAULTS)
def test_the_promises_hold_through(fault: str, tmp_path: Path) -> None:
    """Eight machines: seven voters, and one that can take a voter's place."""
    inject_in_turn(tmp_path, [fault] * 2, nodes=8)


@pytest.mark.parametrize(
    "faults",
    [
        "lasting_kill kill_all kill_majority lasting_pause stutter_all",
        "cut_minority lasting_cut cut_flapping lasting_failing_disk",
        "wipe lasting_wipe roll_back roll_back_and_kill_all wipe_and_kill_all",
        "flip_bits flip_bits_while_running swap_addresses restore_all",
    ],
)
def test_the_promises_hold_on_three_machines(faults: str, tmp_path: Path) -> None:
    inject_in_turn(tmp_path, faults.split(), nodes=3)


def test_four_machines_restart_beside_a_lost_disk_with_no_operator(tmp_path: Path) -> None:
    inject_in_turn(tmp_path, ["wipe_and_kill_all", "roll_back_and_kill_all"], nodes=4)


def test_the_promises_hold_for_a_small_model_with_the_defaults(tmp_path: Path) -> None:
    """Other tests divide small states like large ones. Here one block takes a wide window."""
    with audited(tmp_path, 6, SCENARIOS["quick"]) as nemesis:
        for name in ("wipe", "kill_all"):
            nemesis.load.insist(nemesis.client.blocks, lambda it: len(it.got["blocks"]) == 1)
            nemesis.inject(name)
            nemesis.load.await_progress()
            nemesis.settle()


def test_the_promises_hold_for_experiments(tmp_path: Path) -> None:
    scenario = replace(SCENARIOS["experiments"], experiments=2, rivals=False)
    with audited(tmp_path, 4, scenario) as nemesis:
        for name in ("wipe", "kill_all"):
            nemesis.inject(name)
            nemesis.load.await_progress()
            nemesis.settle()


@pytest.mark.parametrize(
    ("scenario", "faults"),
    [
        ("racks", "rack_loses_power rack_is_destroyed"),
        ("rooms", "rack_is_destroyed rooms_are_parted"),
        ("archive", "lasting_archive_outage restore_elsewhere"),
    ],
)
def test_the_promises_hold_in(scenario: str, faults: str, tmp_path: Path) -> None:
    with audited(tmp_path, 5, SCENARIOS[scenario]) as nemesis:
        for name in faults.split():
            nemesis.inject(name)
            nemesis.settle()


def test_full_disks_refuse_batches_and_keep_commits_readable(tmp_path: Path) -> None:
    shape, rows = (4, 16, 16), 50_000
    with audited(tmp_path, 1, replace(SMALL, nodes=4, room="48MiB")) as nemesis:
        client, start_s = nemesis.client, nemesis.recorder.now_s()
        cluster = stratus.connect(list(client.urls), client.token, timeout_s=10)
        initial = workload.initial(shape, seed=2)
        ballast = cluster.simulation("ballast", stratus.models.storm, initial, progress=False)

        def fill() -> None:
            for number in range(1000):
                batch = workload.observations(shape, 1 << workload.DICE_BITS | number)
                repeats = rows // workload.STORM_ROWS
                ballast.observe({name: batch[name].repeat(repeats) for name in batch}, str(number))

        with pytest.raises((stratus.CapacityError, stratus.UnavailableError), match="disk"):
            fill()
        nemesis.load.read_newest()
        stratus.connect(list(client.urls), client.token).open("ballast").delete()
        nemesis.load.await_progress()
        nemesis.recorder.note("full", start_s)
        nemesis.settle()


def test_one_machine_alone_accepts_nothing_however_many_nodes_it_has(tmp_path: Path) -> None:
    with audited(tmp_path, 3, replace(SMALL, nodes=4, machines=("a", "a", "a", "b"))) as nemesis:
        nemesis.settle()
        *others, alone = nemesis.nodes
        alone.kill()
        nemesis.question(others, 2, 4)
        alone.start()
        nemesis.load.await_progress()
        nemesis.settle()


@pytest.mark.soak
@pytest.mark.timeout(SOAK_S + 1800)
def test_the_promises_hold_through_random_sequences_of_faults(tmp_path: Path) -> None:
    """`STRATUS_SEED` repeats a sequence. It cannot repeat the processes' timing."""
    seed = int(os.environ.get("STRATUS_SEED", secrets.randbits(32)))
    end_s = time.monotonic() + SOAK_S
    while time.monotonic() < end_s:
        rng, folder = random.Random(seed), tmp_path / str(seed)
        scenario = SCENARIOS[rng.choice(["small", "storm"])]
        folder.mkdir()
        nodes = rng.choice([3, 4, 5, 7, 7, 7, 12])
        with audited(folder, seed, replace(scenario, nodes=nodes, room=SMALL.room)) as nemesis:
            nemesis.run(SOAK_RUN_S)
        shutil.rmtree(folder)
        seed += 1
