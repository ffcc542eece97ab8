"""The two baselines for a cycle: its arithmetic alone in C, and a hand-tuned C and MPI program."""

import os
import subprocess
import sys
import tempfile
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from bench import check, job
from bench.job import Box
from bench.layout import to_columns, to_fields, to_rows
from stratus.synthetic import SyntheticStorm

_HERE = Path(__file__).parent
# The `mpich` package installs its programs beside Python.
_MPI = Path(sys.executable).parent
_FLAGS = ("-O2", "-ffp-contract=off", "-pthread")
#: Compiler flags by the CPU's flag in /proc/cpuinfo. As in the node, the widest is preferred.
INSTRUCTION_SETS = {"avx512dq": "-march=skylake-avx512", "avx2": "-march=haswell"}
# The program that has the fastest known step for each.
_FASTEST_STEPS = {"avx512dq": "sliding", "avx2": "arithmetic"}
# The steps that the rival can take with each, and their compiler flags.
_RIVAL_STEPS = {"avx512dq": {"column": [], "sliding": ["-DSLIDING"]}, "avx2": {"column": []}}
# With narrower strips, a rank would mostly exchange halos.
_MIN_SLICES_PER_RANK = {"column": 16, "sliding": 10}
# The first run pays for memory that the machine has never used.
_RIVAL_RUNS = 2


@dataclass
class Baselines:
    figures: dict = field(default_factory=lambda: {"limit_s": None})
    #: The digest of each program's result for the first cycle, within the box that is checked.
    digests: list[str] = field(default_factory=list)

    def compare(self, cycle: dict) -> dict:
        """The baselines' times, and the ratio of the measured `cycle`'s time to each."""
        ratios = {
            "cycle_over_limit": ("cycle_s", "limit_s"),
            "core_s_over_limit": ("core_s", "limit_core_s"),
            "cycle_over_rival": ("cycle_s", "rival_s"),
        }
        return self.figures | {
            name: cycle[ours] / self.figures[theirs]
            for name, (ours, theirs) in ratios.items()
            if self.figures.get(theirs)
        }


def supported() -> list[str]:
    flags = Path("/proc/cpuinfo").read_text().split()
    return [name for name in INSTRUCTION_SETS if name in flags]


def measure(args: Namespace, storm: SyntheticStorm, cores: int) -> Baselines:
    """Times the baselines.

    The larger sizes do not fit on one machine. For those, one machine's share of the arithmetic is
    timed, and the time is scaled up.
    """
    if args.limit == "skip" or args.model != "storm" or not supported():
        return Baselines()
    instructions, fits = supported()[0], args.shares <= job.STAND_IN
    sample = storm if fits else job.workload(1, args.seed, even=args.even)
    box = Box.whole(sample.shape) if args.check == "whole" else check.windows(sample, 0)["edge"]
    found = Baselines({"instructions": instructions, "cores": cores})
    with first_cycle(sample, instructions, args.dir) as programs:
        job.say("timing the limit")
        core_s = programs.limit() * storm.observations / sample.observations
        found.figures |= {"limit_core_s": core_s, "limit_s": core_s / cores}
        if fits:
            found.digests.append(programs.digest(box))
        if fits and not args.hosts:
            job.say("timing the rival")
            times = {}
            for step in programs.rival_steps:
                length = storm.shape[2 if step == "column" else 1]
                times[step] = programs.rival(min(cores, length // _MIN_SLICES_PER_RANK[step]), step)
                found.digests.append(programs.digest(box))
            found.figures |= {"rival_s": min(times.values()), "rival_s_by_step": times}
    return found


class Programs:
    """Builds the C programs, and runs them on the input files in a folder."""

    def __init__(self, initial: np.ndarray, rows: np.ndarray, instructions: str, folder: Path):
        self._initial, self._target, self._folder = initial, INSTRUCTION_SETS[instructions], folder
        self._state, self._rows = folder / "state", folder / "rows"
        self._fastest, self.rival_steps = _FASTEST_STEPS[instructions], _RIVAL_STEPS[instructions]
        _write(rows, self._rows)

    def limit(self) -> float:
        """Runs the arithmetic alone, and returns its CPU seconds."""
        return self._run([self._build("cc", self._fastest)])

    def rival(self, ranks: int, step: str) -> float:
        """Runs the MPI program, and returns the wall-clock seconds of its fastest run."""
        program = self._build(_MPI / "mpicc", "mpi", *self.rival_steps[step])
        command = [_MPI / "mpiexec", "-n", ranks, program]
        return min(self._run(command, self._folder) for _ in range(_RIVAL_RUNS))

    def digest(self, box: Box) -> str:
        """The digest of the result of the last program that ran."""
        state = np.fromfile(self._state, "f4").reshape(self._initial.shape)
        return job.digest(to_fields(state[box.slices]))

    def _build(self, compiler: str | Path, name: str, *flags: str) -> Path:
        program = self._folder / name
        command = [compiler, *_FLAGS, *flags, self._target, _HERE / f"{name}.c", "-o", program]
        subprocess.run(command, check=True)
        return program

    def _run(self, command: list, *options: Path) -> float:
        _write(self._initial, self._state)
        ny, nx, nz, _ = self._initial.shape
        words = map(str, [*command, nz, ny, nx, self._state, self._rows, *options])
        return float(subprocess.check_output(list(words), stdin=subprocess.DEVNULL).split()[-1])


@contextmanager
def first_cycle(storm: SyntheticStorm, instructions: str, folder: Path) -> Iterator[Programs]:
    initial = to_columns(storm.initial(*[slice(None)] * 3))
    rows = np.concatenate([to_rows(each) for each in job.batches(storm, 0, range(storm.batches))])
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        yield Programs(initial, rows, instructions, Path(scratch))
    # Finish deleting the MPI program's files now, so that the timed cycle has the disk to itself.
    _flush(folder)


def _write(array: np.ndarray, path: Path) -> None:
    array.tofile(path)
    _flush(path)


def _flush(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
