"""Compares `stratus.models.letkf` with the same method in NumPy, and with DAPPER.

    OMP_NUM_THREADS=1 python -m bench.letkf       # processor time on a 3-D grid, against NumPy
    python -m bench.letkf --dapper dapper.npz     # cycles of Lorenz-96, against DAPPER

If the file does not exist, DAPPER writes it (`pip install dapper`).
"""

import argparse
import json
import os
import resource
import time
from pathlib import Path

import numpy as np
from scipy.interpolate import RegularGridInterpolator
from scipy.spatial import KDTree

import stratus
from stratus.models.letkf import MIN_TAPER, gaspari_cohn, letkf

#: DAPPER's localisation radius of 5 cells, as the taper's half-width.
DAPPER_HALF_WIDTH = 5 * 1.82


def in_numpy(fields: np.ndarray, batch: dict[str, np.ndarray], widths: np.ndarray) -> np.ndarray:
    """One analysis of `fields[z, y, x, field, member]`, with a k-d tree and LAPACK."""
    shape, members = fields.shape[:3], fields.shape[-1]
    places = np.stack([batch[axis] for axis in "zyx"], axis=1).astype(float)
    predicted = RegularGridInterpolator([np.arange(n) for n in shape], fields)(places)
    predicted = predicted[np.arange(len(places)), batch["field"]]
    misses, anomalies = batch["value"] - predicted.mean(1), predicted - predicted.mean(1)[:, None]
    cells = np.stack(np.indices(shape), axis=-1).reshape(-1, 3)
    pairs = KDTree(cells / widths).sparse_distance_matrix(KDTree(places / widths), 1.8).tocsr()
    r = pairs.data
    near = 1 + r * r * (-5 / 3 + r * (5 / 8 + r * (1 / 2 - r / 4)))
    far = 4 - 2 / (3 * r) + r * (-5 + r * (5 / 3 + r * (5 / 8 + r * (r / 12 - 1 / 2))))
    tapers = np.where(r <= 1, near, far)
    assert np.isclose(tapers[0], gaspari_cohn(r[0]))
    precisions = tapers * (tapers > MIN_TAPER) / batch["variance"][pairs.indices]
    analysis = fields.reshape(len(cells), -1, members).copy()
    for cell, start, end in zip(analysis, pairs.indptr, pairs.indptr[1:], strict=False):
        rows = pairs.indices[start:end]
        weighted = anomalies[rows].T * precisions[start:end]
        values, vectors = np.linalg.eigh(weighted @ anomalies[rows])
        values += members - 1
        shift = vectors @ (weighted @ misses[rows] @ vectors / values)
        transform = (vectors * np.sqrt((members - 1) / values)) @ vectors.T + shift[:, None]
        mean = cell.mean(axis=1, keepdims=True)
        cell[:] = mean + (cell - mean) @ transform
    return analysis.reshape(fields.shape)


def processor_s() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def against_numpy(shape: tuple[int, ...], rows: int, variables: int) -> dict[str, float]:
    random, widths = np.random.default_rng(0), np.array([1.5, 3, 3])
    fields, names = random.normal(size=(*shape, variables, 40)), [f"v{n}" for n in range(variables)]
    batch = {
        a: random.uniform(0, n - 1, rows).astype("f4") for a, n in zip("zyx", shape, strict=True)
    }
    batch |= {"value": random.normal(size=rows), "variance": random.uniform(0.5, 2, rows)}
    batch["field"] = random.integers(variables, size=rows)
    initial = {name: fields[..., number, :] for number, name in enumerate(names)}
    model, started = letkf(40, widths, names), processor_s()
    model.compile()
    compiled = processor_s()
    state = stratus.reference(model, initial, [(1, batch)])
    finished = processor_s()
    wanted = in_numpy(fields, batch, widths)
    return {
        "compile_s": compiled - started,
        "stratus_s": finished - compiled,
        "numpy_s": processor_s() - finished,
        "difference": np.abs(np.stack([state[name] for name in names], axis=-2) - wanted).max(),
    }


def forecast(x: np.ndarray, step: float = 0.05) -> np.ndarray:
    """One Runge-Kutta step of Lorenz-96, whose ring is the first axis."""

    def tendency(x: np.ndarray) -> np.ndarray:
        return (np.roll(x, -1, 0) - np.roll(x, 2, 0)) * np.roll(x, 1, 0) - x + 8

    k1 = step * tendency(x)
    k2 = step * tendency(x + k1 / 2)
    k3 = step * tendency(x + k2 / 2)
    return x + (k1 + 2 * (k2 + k3) + step * tendency(x + k3)) / 6


def cycle(members: np.ndarray, observations: np.ndarray) -> np.ndarray:
    """The mean of each analysis, from `members[cell, member]` and each cycle's observations."""
    model, means = letkf(members.shape[1], DAPPER_HALF_WIDTH, inflation=1.02), []
    for values in observations:
        batch = {"x": np.arange(len(values)), "value": values, "variance": np.ones(len(values))}
        members = stratus.reference(model, {"u": forecast(members)}, [(1, batch)], periodic=True)
        members = members.u.values
        means.append(members.mean(axis=1))
    return np.array(means)


def run_dapper(path: Path) -> None:
    """The set-up of Sakov and Oke (2008), with 20 members and no rotation."""
    import dapper
    from dapper.da_methods import LETKF
    from dapper.mods.Lorenz96.sakov2008 import HMM
    from dapper.tools.localization import nd_Id_localization

    HMM.Obs(0).localizer = nd_Id_localization((40,), (1,))
    dapper.set_seed(3000)
    (truth, observations), first = HMM.simulate(), HMM.X0.sample(20)
    HMM.X0.sample = lambda _: first.copy()
    method = LETKF(N=20, infl=1.02, loc_rad=5, rot=False)
    method.assimilate(HMM, truth, observations)
    found = {"rmse": np.array(method.stats.err.rms.a), "mean": np.array(method.stats.mu.a)}
    np.savez_compressed(path, xx=truth, yy=np.stack(observations), E0=first, **found)


def against_dapper(path: Path, cycles: int) -> dict[str, float]:
    if not path.exists():
        run_dapper(path)
    data = np.load(path)
    means = cycle(data["E0"].T, data["yy"][:cycles])
    errors = np.sqrt(((means - data["xx"][1 : len(means) + 1]) ** 2).mean(axis=1))
    count = min(len(means), len(data["mean"]))
    return {
        "cycles": len(means),
        "mean_difference": np.abs(means[:count] - data["mean"][:count]).max(),
        "rmse_difference": np.abs(errors - data["rmse"][: len(means)]).max(),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--dapper", type=Path)
    parser.add_argument("--cycles", type=int, default=1001)
    parser.add_argument("--shape", type=int, nargs=3, default=(10, 64, 64))
    parser.add_argument("--rows", type=int, default=12_000)
    parser.add_argument("--variables", type=int, default=4)
    given = parser.parse_args()
    os.environ["STRATUS_CROSS_CHECK"] = "0"
    if given.dapper:
        print(json.dumps(against_dapper(given.dapper, given.cycles)))
    else:
        print(json.dumps(against_numpy(tuple(given.shape), given.rows, given.variables)))
