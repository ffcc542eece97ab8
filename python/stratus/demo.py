"""`stratus demo`: one storm cycle on a small local cluster, checked bit for bit, and drawn."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from matplotlib.axes import Axes

import stratus
from stratus import plot
from stratus.synthetic import FIELDS, Columns, SyntheticStorm

ITERATIONS = 50
SHAPE = (12, 270, 420)
OBSERVATIONS = 200_000
BATCH_ROWS = 25_000

_LEVEL = 2
_ECHO: dict[str, Any] = {"cmap": "turbo", "vmin": 0, "vmax": 60}


def run(nodes: int, seed: int, picture: Path) -> None:
    """Runs the demo, printing its progress. Raises if the result differs from the reference."""
    storm = SyntheticStorm(SHAPE, OBSERVATIONS, seed, batch_rows=BATCH_ROWS)
    initial = storm.initial(slice(None), slice(None), slice(None))
    batches = [storm.batch(0, index) for index in range(storm.batches)]
    print(f"Starting {nodes} nodes, each a process that plays a machine.")
    with stratus.LocalCluster(nodes) as cluster, ThreadPoolExecutor(1) as pool:
        print(f"While it runs, its dashboard is at {cluster.dashboard()}")
        sim = cluster.simulation("storm", stratus.models.storm, initial=initial)
        print(f"Analysing {OBSERVATIONS:,} observations from four synthetic radars.")
        start = time.monotonic()
        acks = sim.ingest((f"scan-{index}", batch) for index, batch in enumerate(batches))
        state = sim.run(until=ITERATIONS, progress=True)
        print(f"{ITERATIONS} iterations, each on two disks, in {time.monotonic() - start:.1f} s.")
        state.load()

        print("Computing it again in one process, with no blocks and no network.")
        sent = sorted(zip(acks, batches, strict=True), key=lambda pair: pair[0].sequence)
        inputs = [(ack.first_iteration, batch) for ack, batch in sent]
        same = pool.submit(stratus.reference, stratus.models.storm, initial, inputs, ITERATIONS)
        _draw(sim, state, storm, batches, picture)

    for name in FIELDS:
        if np.asarray(same.result()[name]).tobytes() != state[name].to_numpy().tobytes():
            raise stratus.Error(f"`{name}` differs from the reference. Please report this bug.")
    print(f"Every bit is the same: digest {state.attrs['stratus_digest']}.")
    print(f"The picture is {picture.resolve()}")


def _draw(
    sim: stratus.Simulation,
    state: xr.Dataset,
    storm: SyntheticStorm,
    batches: Sequence[Columns],
    path: Path,
) -> None:
    figure, axes = plt.subplot_mosaic(
        [["seen", "found"], ["misses", "blocks"]],
        figsize=(12, 9),
        height_ratios=(3, 2),
        layout="constrained",
    )
    half = round(1.4 * storm.radius)
    centre = np.clip(storm.centre(0), half, np.array(SHAPE[1:]) - 1 - half).astype(int)
    y, x = (np.arange(middle - half, middle + half + 1) for middle in centre)
    _draw_observations(axes["seen"], batches)
    _draw_analysis(axes["found"], state, y, x)
    for ax in axes["seen"], axes["found"]:
        ax.set(xlim=(x[0], x[-1]), ylim=(y[0], y[-1]), aspect="equal")
        ax.set(xlabel="x (cells)", ylabel="y (cells)", facecolor="#14101f")
    plot.convergence(sim, ax=axes["misses"])
    axes["misses"].set_title("The radial wind's miss falls to the noise, 1 m/s", loc="left")
    plot.blocks(sim, ax=axes["blocks"])
    figure.savefig(path, dpi=100)
    plt.close(figure)


def _draw_observations(ax: Axes, batches: Sequence[Columns]) -> None:
    z, y, x, dbz = (np.concatenate([b[name] for b in batches]) for name in ("z", "y", "x", "dbz"))
    near = np.abs(z - _LEVEL) < 0.25
    ax.scatter(x[near], y[near], c=dbz[near], s=5, linewidths=0, **_ECHO)
    ax.set_title("In: noisy, scattered gates from four radars", loc="left")


def _draw_analysis(ax: Axes, state: xr.Dataset, y: np.ndarray, x: np.ndarray) -> None:
    u, v, dbz = (state[name][_LEVEL, y, x].to_numpy() for name in ("u", "v", "dbz"))
    extent = x[0] - 0.5, x[-1] + 0.5, y[0] - 0.5, y[-1] + 0.5
    image = ax.imshow(dbz, origin="lower", extent=extent, interpolation="bicubic", **_ECHO)
    ax.figure.colorbar(image, ax=ax, label="reflectivity (dBZ)", shrink=0.85)
    width = 0.2 + np.hypot(u, v) / 30
    ax.streamplot(x, y, u, v, density=1.8, color="white", linewidth=width, arrowsize=0.7)
    ax.set_title(f"Out: wind and reflectivity after {ITERATIONS} iterations", loc="left")
