"""The filter with kinds equals an independent LETKF, and its quality control stops nothing."""

import numpy as np
import pytest

import stratus
from bench.radar_letkf import FIELDS, RADII_M, Independent, radar_filter
from stratus.models import Kind, Operator, letkf, reflectivity, temperature, wind

SHAPE, MEMBERS = (8, 24, 24), 10
CELLS = [tuple(it) for it in np.random.default_rng(0).integers(SHAPE, size=(40, 3))]


def test_it_equals_an_independent_filter_over_terrain(tmp_path):
    experiment = stratus.TwinExperiment(tmp_path, MEMBERS, SHAPE)
    files, table = (
        stratus.MemberFiles(experiment.paths),
        stratus.observations.read(experiment.observe(tmp_path / "o.nc")),
    )
    updates = {"reflectivity": FIELDS[2:], "T": ()}
    model = radar_filter(MEMBERS, files.grid, updates, adaptive=True)
    state = stratus.reference(model, files, [(1, table)], assignments=[(1, {"inflation": 1.25})])
    independent = Independent(files.paths, table, files.grid)
    found = state.diagnostics[0]
    np.testing.assert_allclose(found["miss"], independent.miss, atol=1e-5)
    np.testing.assert_array_equal(found["qc"], np.where(independent.is_used, table.kind == "T", 7))
    assert not independent.is_used.all()
    for name in FIELDS:
        kinds = [kind for kind in RADII_M if name in updates.get(kind, FIELDS)]
        wanted = np.array([independent.analysis(cell, name, kinds, 1.25) for cell in CELLS])
        got = [state[name].values[cell] for cell in CELLS]
        np.testing.assert_allclose(got, wanted, atol=1e-6 * abs(wanted).max(), rtol=0)
    for cell in CELLS:
        # Equations 12 to 15 of Miyoshi (2011).
        tapers = independent.tapers(cell) * (independent.kind != "T")
        count, weights = tapers.sum(), tapers / independent.variance
        expected = weights @ independent.predicted.var(1, ddof=1)
        observed = (weights @ independent.miss**2 - count) / expected
        noise = 2 / count * ((1.25 * expected + count) / expected) ** 2
        wanted = np.average([1.25, observed], weights=[noise, 0.04**2]).clip(1, 2)
        assert state.inflation.values[cell] == pytest.approx(wanted)


def test_bad_rows_are_flagged_and_unobserved_cells_keep_their_bits():
    background = np.random.default_rng(0).normal(size=(16, 5))
    background[3] = np.nan
    kinds = {"u": Kind("u", 3), "outside": Kind("hx", 3)}
    model = letkf(5, dtype="f8?", kinds=kinds, inflation=1.1, rtps=0.5, adaptive=True, positive="u")
    good = {"kind": "u", "x": 1, "value": 0.5, "variance": 1, "qc": 0}
    faults = [
        {},
        {"x": 3.5},
        {"kind": "outside"},
        {"value": np.nan},
        {"variance": 0},
        {"qc": 4},
        {"value": -888888},
    ]
    table = {name: [(good | it)[name] for it in faults] for name in good}
    state = stratus.reference(model, {"u": background}, [(1, table)])
    assert state.diagnostics[0]["qc"].to_pylist() == [0, 4, 4, 6, 6, 6, 7]
    np.testing.assert_array_equal(state.u[3:], background[3:])
    assert (state.u[:3] >= 0).all()
    assert (state.inflation[4:] == 1).all()
    given = {name: [value] for name, value in good.items()} | {
        "kind": "outside",
        "hx": background[1:2],
    }
    assert stratus.reference(model, {"u": background}, [(1, given)]).equals(state)


def test_winds_are_turned_to_the_grid_and_a_station_below_it_counts():
    # At 90 degrees east on this projection, y points east and x south.
    grid = stratus.Grid(
        (2, 3, 3),
        origin=(-1e3, 1e6),
        spacing=1e3,
        levels=[500, 900],
        projection="+proj=stere +lat_0=90 +R=6370000",
    )
    kinds = {"wind": Kind(wind(), 5e3, 500), "t": Kind(temperature(pressure="P"), 5e3, updates=())}
    model = letkf(2, fields=["U", "V", "T", "P"], kinds=kinds, grid=grid)
    values = {"U": [1, 2], "V": [5, 7], "T": [0, 10], "P": [8e4, 8e4]}
    initial = {name: np.broadcast_to(it, (2, 3, 3, 2)) for name, it in values.items()}
    table = {
        "kind": ["wind", "wind", "t"],
        "east": [1, 0, np.nan],
        "north": [0, 1, np.nan],
        "value": [6.5, -1, 286],
    }
    place = {
        "latitude": grid.latitude_longitude()[0][1, 1],
        "longitude": 90,
        "height": 300,
        "variance": 1,
    }
    state = stratus.reference(
        model, initial, [(1, table | {k: [v] * 3 for k, v in place.items()})], grid=grid
    )
    wanted = [[5, 7], [-1, -2], np.array([300, 310]) * 0.8 ** (2 / 7)]
    np.testing.assert_allclose(state.diagnostics[0]["hx"].to_pylist(), wanted, atol=1e-4)
    assert (initial["V"] != state.V).any(["y", "x", "member"]).values.tolist() == [True, False]


def _codes(model, background, **rows):
    count = len(rows["x"])
    rows = {"value": [0.5] * count, "variance": [1.0] * count} | rows
    state = stratus.reference(model, background, [(1, rows)], grid=model.made_for)
    return state.diagnostics[0]["qc"].to_pylist(), state


@pytest.mark.parametrize("shape", [(4,), (1, 5), (3, 2, 4)])
def test_a_cell_takes_a_row_once_however_short_a_periodic_axis_is(shape):
    background, first = np.random.default_rng(0).normal(size=(*shape, 6)), (0,) * len(shape)
    row = {axis: [0.0] for axis in "zyx"[-len(shape) :]} | {"value": [3.0], "variance": [4.0]}
    state = stratus.reference(letkf(6, 1.5), {"u": background}, [(1, row)], periodic=True)
    mean, variance = background[first].mean(), background[first].var(ddof=1)
    wanted = mean + variance / (variance + 4) * (3 - mean)
    assert state.u.values[first].mean() == pytest.approx(wanted)
    assert (state.u != background).all()


def test_a_row_that_lacks_a_column_or_reaches_no_cell_is_not_assimilated():
    channel = Operator(lambda obs, at, height: at.u * (1.0, 0.5)[int(obs.n)], columns=("n",))
    model = letkf(5, kinds={"near": Kind(channel, 0.4), "far": Kind("u", 6)})
    background = {"u": np.random.default_rng(0).normal(size=(8, 5))}
    rows = {"kind": ["near"] * 4 + ["far"], "x": [1, 1, 1.5, -3, -3], "n": [1, np.nan, 1, 1, 1]}
    codes, state = _codes(model, background, **rows)
    assert (codes, state.statistics["count"]) == ([0, 4, 1, 4, 0], [2])
    both = background | {"v": background["u"]}
    assert _codes(letkf(5, 1, ["u", "v"]), both, x=[1, 1], field=[1, 2])[0] == [0, 4]


def test_an_operator_never_gets_a_pressure_for_a_height():
    grid = stratus.Grid((2, 2, 2), levels=[500, 300], vertical={"units": "hPa"})
    model = letkf(3, kinds={"h": Kind(lambda obs, at, height: at.u + height, 50)}, grid=grid)
    rows = {"x": [0, 0], "y": [0, 0], "level": [300, 300], "height": [9200, np.nan]}
    codes, state = _codes(model, {"u": np.zeros((2, 2, 2, 3))}, value=[9200] * 2, **rows)
    assert (codes, state.diagnostics[0]["hx"][0].as_py()) == ([0, 4], [9200] * 3)


@pytest.mark.parametrize("variance", [1e-6, 1e-9])
def test_accurate_observations_pass_the_cross_check(variance):
    background = {"u": np.random.default_rng(0).normal(size=(12, 20))}
    model = letkf(20, 2 + variance)
    state = _codes(model, background, x=[2, 9], variance=[variance] * 2)[1]
    np.testing.assert_allclose(state.u[[2, 9]], 0.5, atol=0.01)


def test_many_rows_at_one_cell_count_as_their_mean():
    updates = {"u": ["u"], "v": ["u", "v"], "w": None}
    kinds = {name: Kind(name, 0.5, updates=it) for name, it in updates.items()}
    members, count = np.random.default_rng(0).normal(size=(2, 100)), 16_000
    rows = {"kind": "w", "x": np.zeros(count), "variance": np.full(count, count)}
    state = _codes(letkf(100, fields=[*kinds], kinds=kinds), dict.fromkeys(kinds, members), **rows)[
        1
    ]
    mean, variance = members[0].mean(), members[0].var(ddof=1)
    wanted = mean + variance / (variance + 1) * (0.5 - mean)
    assert state.u.values[0].mean() == pytest.approx(wanted)


GRID = stratus.Grid((4, 4), spacing=2e3, projection="+proj=stere +lat_0=90")


def _on(grid, radius=1e4):
    return letkf(4, kinds={"u": Kind("u", radius)}, grid=grid)


def _analysed(model, **columns):
    row = {"y": [1], "x": [1], "value": [1]} | columns
    return stratus.reference(model, {"u": np.zeros((4, 4, 4))}, [(1, row)], grid=GRID)


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda: letkf(4, 3, rtps=90), "a share such as 0.9"),
        (lambda: letkf(4, kinds={"u": ("u", 3)}), "needs a Kind for each name"),
        (lambda: _on(GRID, radius=10), "radius of 10 m, which is under half a cell"),
        (lambda: _on("wrfinput"), "must be a Grid"),
        (lambda: _analysed(_on(GRID.replace(spacing=1e3)), variance=[1]), "differs in its spacing"),
        (lambda: letkf(4), "either `half_width` or `kinds`"),
        (lambda: letkf(4, kinds={"dbz": Kind(reflectivity(), 3)}), "'dbz' needs the field 'QRAIN'"),
        (lambda: letkf(4, kinds={"a": Kind("u", 3, updates=["v"])}), "'a' needs the field 'v'"),
        (lambda: letkf(4, kinds={"a": Kind("u", 10e3)}), "For a radius in metres, give `grid=`"),
        (lambda: letkf(4, 1, positive=["q"]), "`positive` needs the field 'q'"),
        (lambda: Kind("u", 0), "must be positive"),
    ],
)
def test_mistakes_are_named(make, message):
    with pytest.raises(stratus.ModelError, match=message):
        make()


def test_a_table_without_variances_is_refused():
    with pytest.raises(stratus.InvalidError, match="no column `variance`"):
        _analysed(_on(GRID), error=[1])


@pytest.mark.parametrize(
    "stated",
    [
        {"spacing": 9, "units": {"z": "km"}},
        {"spacing": 9, "vertical": {"units": "km"}},
        {"levels": [0, 9], "units": {"z": "km"}},
    ],
)
def test_an_operator_gets_metres_however_a_grid_states_kilometres(stated):
    def analysis(**placed):
        grid = stratus.Grid((2, 2, 2), **placed)
        kinds = {"z": Kind(reflectivity("Q", None, None), 0.4, outlier=None)}
        rows = {"z": [1], "y": [1], "x": [1], "value": [35.0], "variance": [4.0]}
        initial = {"Q": np.ones((2, 2, 2, 1)) * [1e-3, 2e-3]}
        model = letkf(2, fields=["Q"], kinds=kinds, grid=grid)
        return stratus.reference(model, initial, [(1, rows)], grid=grid).Q.values

    np.testing.assert_allclose(analysis(**stated), analysis(spacing=9000), rtol=1e-6)


def test_a_row_between_the_ends_of_a_periodic_axis_is_not_outside():
    grid = stratus.Grid(
        (3, 8, 8), spacing=1000, levels=[0, 1e3, 4e3], periodic=(False, False, True)
    )
    model = letkf(4, kinds={"T": Kind("u", 3000, 1000)}, grid=grid)
    rows = {
        "z": [1.5] * 3,
        "y": [3, 3, 7.5],
        "x": [6.5, 7.3, 3],
        "value": [3] * 3,
        "variance": [1] * 3,
    }
    initial = {"u": np.tile([1.0, 2, 3, 4], (3, 8, 8, 1))}
    assert _codes(model, initial, **rows)[0] == [1, 1, 4]
