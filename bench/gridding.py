"""Grids one radar volume with Stratus and with Py-ART, and compares their answers and times.

    python -m bench.gridding                    # a real scan that Py-ART ships
    python -m bench.gridding KTLX_V06 --levels 20 --spacing 1000 --radius 2000

The two cannot agree bit for bit, because Py-ART places gates and adds weights in float32. At 230 km
that moves a gate by up to 7 cm, and its Cressman weight by up to 1.3 x 7 cm / radius: 2e-5 for a
radius of 4 km. A cell's mean moves by that, times the number of its gates and the spread of their
values (tens of dBZ), over their total weight: about 1e-3 dBZ. That is unbounded in a cell whose
only gates lie on the rim of its radius, where weights vanish, so the tolerance is for cells with at
least `MIN_WEIGHT`, and the rest are reported apart.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyart

import stratus
from stratus import radar

# Ten times the error estimated above, and a fiftieth of NEXRAD's reflectivity resolution.
TOLERANCE_DBZ = 0.01
MIN_WEIGHT = 0.5


def compare(
    cluster: stratus.Cluster, path: Path, levels: int, spacing_m: float, radius_m: float
) -> dict:
    marks = [time.monotonic()]

    def lap_s() -> float:
        marks.append(time.monotonic())
        return round(marks[-1] - marks[-2], 3)

    volume = pyart.io.read(str(path))
    result: dict = {"pyart_read_s": lap_s()}
    # Py-ART subtracts two lengths near 8,500 km to get a height. In float32 that is a metre out.
    for axis in volume.range, volume.azimuth, volume.elevation:
        axis["data"] = axis["data"].astype("f8")
    grid = _grid(volume, levels, spacing_m, radius_m)
    lap_s()
    theirs = _with_pyart(volume, grid, radius_m)
    result["pyart_grid_s"] = lap_s()

    model = stratus.models.cressman(radius_m, grid.spacing)
    sim = cluster.simulation("gridding", model, dict.fromkeys(model.state, 0), grid=grid)
    result["stratus_create_s"] = lap_s()
    table = radar.read(path, grid).table
    result |= {"stratus_read_s": lap_s(), "gates": len(table), "shape": grid.shape}
    sim.ingest((f"{row}", table.slice(row, 250_000)) for row in range(0, len(table), 250_000))
    result["stratus_ingest_s"] = lap_s()
    sim.run(until=1)
    result["stratus_grid_s"] = lap_s()
    state = sim.read(1)
    return result | _agreement(state.dbz.to_numpy(), state.dbz_weight.to_numpy(), theirs)


def sample_scan(folder: Path) -> Path:
    """A radar scan of widespread rain, from the NEXRAD at Birmingham, Alabama."""
    scan = pyart.io.read(pyart.testing.NEXRAD_LEVEL3_MSG19)
    pyart.io.write_cfradial(str(folder / "kbmx.nc"), scan)
    return folder / "kbmx.nc"


def _grid(volume, levels: int, spacing_m: float, radius_m: float) -> stratus.Grid:
    """A grid that contains every gate. Py-ART uses gates outside a grid, and Stratus does not."""
    echoes = ~np.ma.getmaskarray(volume.fields["reflectivity"]["data"])
    reach_m = np.hypot(volume.gate_x["data"], volume.gate_y["data"])[echoes].max() + radius_m
    top_m = float(volume.gate_altitude["data"][echoes].max()) + 1
    side = 2 * int(reach_m / spacing_m + 1) + 1
    site = volume.latitude["data"][0], volume.longitude["data"][0]
    spacing = (top_m / (levels - 1), spacing_m, spacing_m)
    return stratus.Grid.around(*site, shape=(levels, side, side), spacing=spacing)


def _with_pyart(volume, grid: stratus.Grid, radius_m: float) -> np.ma.MaskedArray:
    z, y, x = ((axis[0], axis[-1]) for axis in grid.coordinates().values())
    antenna_m = float(volume.altitude["data"][0])
    return pyart.map.map_gates_to_grid(
        volume,
        grid.shape,
        ((z[0] - antenna_m, z[1] - antenna_m), y, x),
        fields=["reflectivity"],
        weighting_function="Cressman",
        roi_func="constant",
        constant_roi=radius_m,
        map_roi=False,
    )["reflectivity"]


def _agreement(dbz: np.ndarray, weight: np.ndarray, theirs: np.ma.MaskedArray) -> dict:
    filled = ~np.ma.getmaskarray(theirs)
    differences = np.abs(dbz - theirs.filled(np.inf))
    firm = differences[weight >= MIN_WEIGHT]
    return {
        "cells_filled": int(filled.sum()),
        "cells_filled_by_one_only": int((filled != (weight > 0)).sum()),
        "cells_compared": firm.size,
        "median_difference_dbz": float(np.median(firm)),
        "largest_difference_dbz": float(firm.max()),
        "largest_rim_difference_dbz": float(differences[filled & (weight > 0)].max()),
        "agrees": bool(firm.max() <= TOLERANCE_DBZ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("file", type=Path, nargs="?")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--levels", type=int, default=11)
    parser.add_argument("--spacing", type=float, default=500, help="across, in metres")
    parser.add_argument("--radius", type=float, default=4000, help="in metres")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, stratus.LocalCluster(args.nodes) as cluster:
        path = args.file or sample_scan(Path(scratch))
        print(json.dumps(compare(cluster, path, args.levels, args.spacing, args.radius)))


if __name__ == "__main__":
    main()
