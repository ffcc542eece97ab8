"""Retrieves the wind of a made-up storm with Stratus and with PyDDA, from the same input.

    pip install pydda
    python -m bench.retrieval --nodes 8

Stratus's time includes compiling, loading, sending the observations and reading the wind. PyDDA's
is that of its minimiser, which writes nothing.
"""

import argparse
import contextlib
import io
import json
import os
import sys
import time
import types
import warnings

import numpy as np

import stratus
from stratus.models import CONVERGED, multi_doppler

SHAPE, SPACING, TOP = (21, 81, 81), 500.0, 10_000.0


def true_wind() -> np.ndarray:
    """`u`, `v` and `w` of an updraft that satisfies continuity, in a vortex and in shear."""
    z, y, x = (np.indices(SHAPE) - np.reshape([0, 40, 40], (3, 1, 1, 1))) * SPACING
    squared, density = (x**2 + y**2) / 4e3**2, np.exp(-z / 1e4)
    inflow = -6 * np.pi / TOP * np.cos(np.pi * z / TOP) * np.exp(-squared) / density
    spin = 6e-3 * np.exp(-squared)
    w = 12 * np.sin(np.pi * z / TOP) * (1 - squared) * np.exp(-squared) / density
    return np.stack([inflow * x - spin * y + 5 + z / 1e3, inflow * y + spin * x, w])


def scans(pydda: types.ModuleType, truth: np.ndarray) -> tuple[list, list[dict]]:
    """What two radars measure, as PyDDA's grids and as batches."""
    import pyart

    grids, batches, random = [], [], np.random.default_rng(0)
    for longitude in (-0.25, 0.25):
        empty = pyart.testing.make_empty_grid(SHAPE, ((0, TOP), (-2e4, 2e4), (-2e4, 2e4)))
        for place, values in {"origin": (0, 0, 0), "radar": (-0.3, longitude, 0)}.items():
            for name, value in zip(("latitude", "longitude", "altitude"), values, strict=True):
                getattr(empty, f"{place}_{name}")["data"] = np.array([float(value)])
        for name in ("reflectivity", "vr"):
            empty.add_field(name, {"data": np.ma.zeros(SHAPE), "_FillValue": -9999.0})
        grids.append(grid := pydda.io.read_from_pyart_grid(empty))
        azimuth, elevation = (np.deg2rad(grid[name].values.squeeze()) for name in ("AZ", "EL"))
        level = np.cos(elevation)
        ex, ey, ez = beam = level * np.sin(azimuth), level * np.cos(azimuth), np.sin(elevation)
        vr = (beam * truth).sum(axis=0) + random.normal(0, 0.1, SHAPE)
        # PyDDA removes the fall speed of the rain.
        fall = pydda.cost_functions.calculate_fall_speed(grid.isel(time=0), "reflectivity")
        grid["vr"].values[...] = vr - ez * abs(fall)
        columns = dict(zip("zyx", np.indices(SHAPE), strict=True), ez=ez, ey=ey, ex=ex, vr=vr)
        batches.append({name: np.ravel(values) for name, values in columns.items()})
    return grids, batches


def with_pydda(pydda: types.ModuleType, grids: list) -> np.ndarray:
    (first, *_), _ = pydda.retrieval.get_dd_wind_field(
        grids, *np.zeros((3, *SHAPE)), engine="scipy", vel_name="vr", refl_field="reflectivity",
        Cm=1500.0, low_pass_filter=False, min_bca=0, max_bca=180, mask_w_outside_opt=False,
        max_iterations=300, wind_tol=1e-4, output_cost_functions=False, tolerance=1e-12,
    )  # fmt: skip
    return np.stack([first[name].values.squeeze() for name in "uvw"])


def with_stratus(cluster: stratus.Cluster, batches: list[dict]) -> np.ndarray:
    model = multi_doppler(SPACING)
    sim = cluster.simulation("wind", model, dict.fromkeys(model.state, 0), shape=SHAPE)
    for batch in batches:
        sim.observe(batch)
    return sim.run(until=500, stop=CONVERGED, progress=False)[list("uvw")].to_array().values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=4)
    nodes, truth = parser.parse_args().nodes, true_wind()

    def measure(retrieve, *arguments) -> dict:
        start = time.perf_counter()
        errors = np.sqrt(((retrieve(*arguments) - truth) ** 2).mean(axis=(1, 2, 3)))
        return {"s": round(time.perf_counter() - start, 2), "rmse_uvw": errors.round(3).tolist()}

    # Importing this module would download sample files.
    sys.modules["pydda.tests"] = types.ModuleType("pydda.tests")
    with contextlib.redirect_stdout(io.StringIO()), warnings.catch_warnings(action="ignore"):
        import pydda

        grids, batches = scans(pydda, truth)
        result = {"cores": len(os.sched_getaffinity(0)), "pydda": measure(with_pydda, pydda, grids)}
    with stratus.LocalCluster(nodes) as cluster:
        result["stratus"] = measure(with_stratus, cluster, batches)
        result["iterations"] = cluster.open("wind").committed
    print(json.dumps(result))


if __name__ == "__main__":
    main()
