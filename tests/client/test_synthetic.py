"""The synthetic storm is the workload that the benchmark says it is."""

import hashlib

import numpy as np
import pytest

from stratus.synthetic import COLUMNS, SyntheticStorm

ALL = slice(None)
STORM = SyntheticStorm((10, 90, 140), 60_001, seed=3, batch_rows=25_000)


def everything(storm, cycle):
    batches = [storm.batch(cycle, index) for index in range(storm.batches)]
    return {name: np.concatenate([batch[name] for batch in batches]) for name in COLUMNS}


def sorted_rows(columns):
    rows = np.column_stack([columns[name] for name in COLUMNS])
    return rows[np.lexsort(rows.T)]


@pytest.mark.parametrize("box", [(0, 90, 0, 140), (0, 1, 0, 140), (20, 51, 33, 70), "storm"])
def test_a_region_holds_exactly_the_rows_of_the_batches_that_lie_in_it(box):
    cy, cx = map(int, STORM.centre(2))
    y0, y1, x0, x1 = (cy - 3, cy + 1, cx, cx + 20) if box == "storm" else box
    rows = everything(STORM, 2)
    j, i = (np.floor(rows[axis].astype("f8") + 0.5) for axis in "yx")
    inside = (y0 <= j) & (j < y1) & (x0 <= i) & (i < x1)
    region = STORM.region(2, slice(y0, y1), slice(x0, x1))
    assert inside.any()
    assert np.array_equal(sorted_rows(region), sorted_rows({n: rows[n][inside] for n in rows}))


def test_four_fifths_of_the_observations_crowd_a_fiftieth_of_the_area():
    rows, (y, x) = everything(STORM, 1), STORM.centre(1)
    assert len(rows["z"]) == STORM.observations
    assert np.pi * STORM.radius**2 == pytest.approx(0.02 * 89 * 139)
    in_disc = np.hypot(rows["y"] - y, rows["x"] - x) <= STORM.radius
    assert in_disc.mean() == pytest.approx(0.8 + 0.2 * 0.02, abs=0.002)


def test_the_storm_moves_half_its_radius_a_cycle_and_stays_on_the_grid():
    path = np.array([STORM.centre(cycle) for cycle in range(100)])
    assert np.hypot(*np.diff(path, axis=0).T) == pytest.approx(STORM.radius / 2, rel=1e-4)
    assert (path >= STORM.radius).all()
    assert (path <= np.array([89, 139]) - STORM.radius).all()


def test_observations_are_the_truth_plus_the_stated_noise():
    rows = everything(STORM, 0)
    u, v, w, dbz = STORM._truth(0, *(rows[axis].astype("f8") for axis in "zyx"))
    miss = rows["vr"] - (rows["ex"] * u + rows["ey"] * v + rows["ez"] * w)
    assert (miss.mean(), miss.std()) == pytest.approx((0, 1), abs=0.02)
    assert (rows["dbz"] - dbz).std() == pytest.approx(2, abs=0.04)


def test_the_initial_state_varies_along_every_axis_and_is_the_same_in_pieces():
    piece = (slice(2, 7), slice(11, 40), slice(100, 140))
    for name, field in STORM.initial(ALL, ALL, ALL).items():
        assert all((np.diff(field, axis=axis) != 0).mean() > 0.85 for axis in range(3))
        assert np.array_equal(STORM.initial(*piece)[name], field[piece])


def test_a_seed_gives_the_same_bits_on_every_machine():
    arrays = [*STORM.batch(1, 0).values(), *STORM.initial(ALL, ALL, ALL).values()]
    assert (
        hashlib.sha256(b"".join(a.tobytes() for a in arrays)).hexdigest()[:16] == "3577a7f5026d0346"
    )
