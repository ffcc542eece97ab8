"""Checks a run's results against the Numba kernel, which shares no code with the engine.

For small sizes, the whole state is checked after every cycle. For large sizes only windows are
checked: several over a single iteration, and one over the first 50 iterations. The last check takes
minutes at real load, so a run on many machines only records the window's digest in its result line.
Finish that check afterwards with `python -m bench.check result.json`.
"""

import argparse
import json
import sys
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from bench import job
from bench.job import Box
from stratus.synthetic import FIELDS, SyntheticStorm

if TYPE_CHECKING:
    import xarray as xr

    from stratus import Simulation

_SIDE = 32
_SAMPLE_FROM = 30
_ALL = slice(None)


@dataclass(frozen=True)
class Step:
    """One window of a commit, with the cells of the previous commit that the window depends on."""

    iteration: int
    box: Box
    before: Mapping[str, np.ndarray]
    digest: str

    def is_right(self, storm: SyntheticStorm, model: str = "storm") -> bool:
        from bench import cone

        cycle = (self.iteration - 1) // job.ITERATIONS
        return (
            job.digest(cone.advance(storm, cycle, self.before, self.box, 1, model)) == self.digest
        )


def windows(storm: SyntheticStorm, cycle: int) -> dict[str, Box]:
    """The windows to check, placed where errors are most likely.

    The smallest blocks are in the storm, and the largest blocks meet in the middle of the grid.
    """
    _, ny, nx = storm.shape
    y, x = storm.centre(cycle)
    inwards = storm.radius if y < ny / 2 else -storm.radius
    anywhere = np.random.default_rng([storm.seed, cycle]).random(2) * (ny, nx)
    centres = {
        "storm": (y, x),
        "edge": (y + inwards, x),
        "middle": (ny / 2, nx / 2),
        "corner": (ny - 1, nx - 1),
        "anywhere": anywhere,
    }
    points = {name: Box(int(j), int(j), int(i), int(i)) for name, (j, i) in centres.items()}
    return {name: point.grown(_SIDE // 2, storm.shape) for name, point in points.items()}


def read(state: "xr.Dataset", box: Box) -> dict[str, np.ndarray]:
    return {name: state[name][(_ALL, *box.slices)].to_numpy() for name in FIELDS}


def sample(sim: "Simulation", storm: SyntheticStorm, cycle: int) -> list[Step] | None:
    """Reads two consecutive commits of the running cycle, after its fault has been injected.

    Only the newest commit is ever requested. An older commit would have to be recomputed, which
    would slow the timed run.
    """
    start, end = cycle * job.ITERATIONS, (cycle + 1) * job.ITERATIONS
    sim.wait(start + _SAMPLE_FROM)
    before = sim.read()
    while (seen := before.attrs["stratus_iteration"]) < end:
        sim.wait(seen + 1)
        after = sim.read()
        if after.attrs["stratus_iteration"] == seen + 1:
            return steps(storm, cycle, before, after)
        before = after
    return None


def steps(
    storm: SyntheticStorm, cycle: int, before: "xr.Dataset", after: "xr.Dataset"
) -> list[Step]:
    """Reads all windows at once.

    A read that comes 5 s after its lease renews it for two minutes. The cycle's whole chain would
    then stay on the disks through the next cycle.
    """
    iteration, boxes = after.attrs["stratus_iteration"], list(windows(storm, cycle).values())
    with ThreadPoolExecutor(2 * len(boxes)) as pool:
        inputs = pool.map(partial(read, before), [box.cone(1, storm.shape) for box in boxes])
        results = map(job.digest, pool.map(partial(read, after), boxes))
        return list(map(partial(Step, iteration), boxes, inputs, results))


def whole_digests(storm: SyntheticStorm, cycles: int, model: str = "storm") -> Iterator[str]:
    """The digest of the correct state after each cycle."""
    from bench import cone

    state = storm.initial(_ALL, _ALL, _ALL)
    for cycle in range(cycles):
        state = cone.advance(storm, cycle, state, Box.whole(storm.shape), job.ITERATIONS, model)
        yield job.digest(state)


def first_cycle_digest(storm: SyntheticStorm, box: Box, model: str) -> str:
    from bench import cone

    initial = storm.initial(_ALL, *box.cone(job.ITERATIONS, storm.shape).slices)
    return job.digest(cone.advance(storm, 0, initial, box, job.ITERATIONS, model))


def settle(result: dict) -> None:
    """Checks the window that the run recorded as `unchecked`, and updates `result`."""
    if claim := result.pop("unchecked", None):
        storm = job.workload(result["shares"], result["seed"], even=claim["even"])
        box, model = Box(*claim["box"]), result.get("model", "storm")
        right = first_cycle_digest(storm, box, model) == claim["digest"]
        result["checks"]["first_cycle_window"] = right
        result["correct"] = result["correct"] and right


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("result", type=Path, help="a file that ends with a run's result line")
    result = json.loads(parser.parse_args().result.read_text().splitlines()[-1])
    settle(result)
    print(json.dumps(result))
    sys.exit(not result["correct"])


if __name__ == "__main__":
    main()
