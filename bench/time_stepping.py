"""Times two of the examples against other solvers, and compares their answers.

    pip install devito py-pde
    python -m bench.time_stepping acoustic --cells 160 --steps 300
    python -m bench.time_stepping shallow-water --cells 512 --steps 250

Both sides may use every core that this process may. Neither side's compilation is timed. Stratus
flushes every commit on two nodes, and the others write nothing.
"""

import argparse
import json
import os
import runpy
import time
from pathlib import Path

import numpy as np

import stratus

EXAMPLES = Path(__file__).parents[1] / "examples"
CORES = len(os.sched_getaffinity(0))


def timed_run(sim: stratus.Simulation, until: int) -> float:
    """The time of `until` iterations, from that of all but the first."""
    sim.run(until=1)
    start = time.perf_counter()
    sim.run(until=until, progress=False)
    return (time.perf_counter() - start) * until / (until - 1)


def with_devito(example: dict, n: int, steps: int) -> tuple[np.ndarray, np.ndarray, float]:
    os.environ.update(DEVITO_LANGUAGE="openmp", OMP_NUM_THREADS=str(CORES), DEVITO_LOGGING="ERROR")
    import devito

    (speed, shot, receivers), metres, dt = (
        example["survey"](n),
        example["METRES"],
        example["SECONDS"],
    )
    grid = devito.Grid((n, n, n), extent=((n - 1) * metres,) * 3)
    u = devito.TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
    v = devito.Function(name="v", grid=grid)
    v.data[:] = speed

    def points(name: str, table: dict) -> devito.SparseTimeFunction:
        places = np.stack([table[axis] for axis in "zyx"], axis=1) * metres
        return devito.SparseTimeFunction(
            name=name, grid=grid, npoint=len(places), nt=steps, coordinates=places
        )

    source, line = points("source", shot), points("line", receivers)
    r = (np.pi * (example["HERTZ"] * np.arange(steps) * dt - 1)) ** 2
    source.data[:, 0] = (1 - 2 * r) * np.exp(-r)
    step = devito.Eq(u.forward, devito.solve(u.dt2 - v**2 * u.laplace, u.forward))
    operator = devito.Operator(
        [step, source.inject(u.forward, source), line.interpolate(u.forward)]
    )
    inside = {f"{axis}_m": 4 for axis in "xyz"} | {f"{axis}_M": n - 5 for axis in "xyz"}
    operator.apply(time_m=0, time_M=0, dt=dt, **inside)
    u.data[:] = 0
    start = time.perf_counter()
    operator.apply(time_m=0, time_M=steps - 1, dt=dt, **inside)
    return np.array(u.data[steps % 3]), np.array(line.data), time.perf_counter() - start


def acoustic(nodes: int, n: int, steps: int) -> dict:
    example = runpy.run_path(str(EXAMPLES / "acoustic.py"))
    field, traces, devito_s = with_devito(example, n, steps)
    substeps = example["SUBSTEPS"]
    with stratus.LocalCluster(nodes) as cluster:
        sim = example["start"](cluster, n)
        stratus_s = timed_run(sim, steps // substeps)
        ours, line = sim.read()["u"].values, sim.probes["line"]["u"].values[-(steps // substeps) :]
    misses = np.abs(line - traces[substeps - 1 :: substeps])[:, 4:-4]
    return {
        "stratus_s": stratus_s,
        "devito_s": devito_s,
        "field_error": float(np.abs(ours - field).max() / np.abs(field).max()),
        "trace_error": float(misses.max() / np.abs(traces).max()),
    }


def shallow_water(nodes: int, n: int, steps: int) -> dict:
    import pde

    example = runpy.run_path(str(EXAMPLES / "shallow_water.py"))
    initial, g, f, dt = example["at_rest"](n), *map(example.get, ("GRAVITY", "CORIOLIS", "DT"))
    # py-pde calls the first axis x.
    equations = {
        "h": "-d_dy(h * u) - d_dx(h * v)",
        "u": f"{f} * v - u * d_dy(u) - v * d_dx(u) - {g} * d_dy(h)",
        "v": f"-{f} * u - u * d_dy(v) - v * d_dx(v) - {g} * d_dx(h)",
    }
    grid = pde.UnitGrid((n, n), periodic=True)
    fields = pde.FieldCollection([pde.ScalarField(grid, values) for values in initial.values()])
    solver = pde.solvers.RungeKuttaSolver(pde.PDE(equations), adaptive=False)
    stepper = solver.make_stepper(fields, dt=dt)
    stepper(fields.copy(), 0, dt)
    start = time.perf_counter()
    stepper(fields, 0, steps * dt)
    pde_s = time.perf_counter() - start
    with stratus.LocalCluster(nodes) as cluster:
        sim = cluster.simulation("sea", example["model"], initial, periodic=True)
        stratus_s = timed_run(sim, steps)
        error = np.abs(sim.read().to_array().values - fields.data).max()
    return {"stratus_s": stratus_s, "py_pde_s": pde_s, "error": float(error)}


def main() -> None:
    problems = {"acoustic": (acoustic, 160, 300), "shallow-water": (shallow_water, 512, 250)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("problem", choices=problems)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cells", type=int, help="along each axis")
    parser.add_argument("--steps", type=int)
    arguments = parser.parse_args()
    solve, cells, steps = problems[arguments.problem]
    result = solve(arguments.nodes, arguments.cells or cells, arguments.steps or steps)
    print(json.dumps({"cores": CORES} | {name: float(f"{it:.3g}") for name, it in result.items()}))


if __name__ == "__main__":
    main()
