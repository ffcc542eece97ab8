"""Times products against xarray and Dask on an export of the same commit, in turn.

Run `python -m bench.products`, under `taskset` to choose the cores. Both sides get them all. Each
turn has a new commit, so the nodes cannot answer from what they keep. The export is not timed, and
its files are in the page cache. The first turn includes compiling, and is reported apart.
"""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import scipy.ndimage
import xarray as xr

import stratus
from stratus import products

SHAPE, MEMBERS, RADIUS, LEVEL_M = (40, 300, 300), 20, 9, 500


def probability(dbz: xr.DataArray) -> Any:
    """SciPy's filter on each chunk, which is several times as fast as xarray's `rolling`."""
    size, depth = (2 * RADIUS + 1, 2 * RADIUS + 1, 1), (RADIUS, RADIUS, 0)
    strong = (dbz.max("z", skipna=False) > 40).data
    near = strong.map_overlap(
        scipy.ndimage.maximum_filter, depth=depth, boundary="nearest", size=size, mode="nearest"
    )
    return near.mean(-1)


def vil(dbz: xr.DataArray) -> Any:
    """It stays in float32, as it would for most users. Stratus computes in float64."""
    linear = 10 ** (dbz.data.clip(None, 56) / 10)
    return (3.44e-6 * ((linear[1:] + linear[:-1]) / 2) ** (4 / 7) * LEVEL_M).sum(0)


FIELD, EDGES = stratus.field("dbz"), np.arange(-10, 71, 10)
#: Each product, and the same from a DataArray that Dask backs.
CASES: dict[str, tuple[products.Expression, Callable[[xr.DataArray], Any]]] = {
    "probability": (products.probability(products.composite(), 40, RADIUS), probability),
    "composite": (products.composite(), lambda dbz: dbz.max("z", skipna=False)),
    "echo top": (products.echo_top(), lambda dbz: dbz.z.where(dbz >= 18).max("z")),
    "VIL": (products.vil(), vil),
    "mean": (FIELD.mean("member"), lambda dbz: dbz.mean("member", skipna=False)),
    "spread": (FIELD.std("member"), lambda dbz: dbz.std("member", skipna=False)),
    "quantile": (
        FIELD.quantile(0.9, "member"),
        lambda dbz: dbz.quantile(0.9, "member", skipna=False),
    ),
    "total": (FIELD.sum(), lambda dbz: dbz.sum(dtype="f8", skipna=False)),
    "histogram": (FIELD.histogram(EDGES), lambda dbz: np.histogram(dbz.data, EDGES)[0]),
}

model = stratus.Model(state={"dbz": ("f4", MEMBERS)})


@model.aggregate
def grow(cell, total):
    cell.dbz += 0.25


def timed(work: Callable[..., Any], *arguments: Any) -> tuple[np.ndarray, float]:
    began = time.perf_counter()
    return np.asarray(work(*arguments)), time.perf_counter() - began


def on_nodes(sim: stratus.Simulation, name: str) -> Any:
    return sim.derive(p=CASES[name][0]).p


def with_dask(export: Path, name: str) -> Any:
    return CASES[name][1](xr.open_zarr(export).dbz).compute()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("names", nargs="*", default=list(CASES), metavar="PRODUCT")
    given = parser.parse_args()
    grid = stratus.Grid.around(35, -97, shape=SHAPE, spacing=(LEVEL_M, 1000, 1000))
    dbz = np.random.default_rng(0).standard_normal((*SHAPE, MEMBERS), "f4") * 10
    times: dict[str, list[tuple[float, float]]] = {name: [] for name in given.names}
    with (
        stratus.LocalCluster(nodes=given.nodes) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        sim = cluster.simulation("ensemble", model, {"dbz": dbz}, grid=grid, retention=1)
        for turn in range(1 + given.turns):
            sim.run(until=turn + 1)
            export = sim.export(Path(folder, "commit.zarr"), overwrite=True)
            for name, pairs in times.items():
                found, own_s = timed(on_nodes, sim, name)
                expected, dask_s = timed(with_dask, export, name)
                np.testing.assert_allclose(found, expected, rtol=1e-4, atol=1e-4)
                pairs.append((own_s, dask_s))
    print(
        f"{len(os.sched_getaffinity(0))} cores. Seconds: the first turn; the median and the worst."
    )
    for name, (first, *rest) in times.items():
        sides = [
            f"{side} {start:.3f}; {statistics.median(later):.3f}, {max(later):.3f}"
            for side, start, later in zip(
                ("Stratus", "Dask"), first, zip(*rest, strict=True), strict=True
            )
        ]
        ratio = statistics.median(own_s / dask_s for own_s, dask_s in rest)
        print(f"{name:12} {'   '.join(sides)}   ratio {ratio:.2f}")


if __name__ == "__main__":
    main()
