"""Vector fields: compiled code agrees with plain Python, and bad input is named."""

import ast

import numpy as np
import pyarrow as pa
import pytest
import xarray as xr

import stratus
from stratus import Max, Model, Ordered, Sum, nearby

RANDOM = np.random.default_rng(0)


def ensemble(size, ordered=False):
    """Uses vectors of every type in every place where a model can."""
    fine = Sum(quantum=2**-30, size=size)
    folds = {"pull": fine, "weight": Sum(quantum=2**-30), "top": Max(size=2)}
    model = Model(
        state={"t": "f4", "u": ("f4", size), "v": ("f8", size), "n": ("i4", 2)},
        observation={"t": "f4", "seen": ("f4", size)},
        transition={k: Ordered(size=v.size) for k, v in folds.items()} if ordered else folds,
        reach=1,
        neighbours=1,
        lifetime=3,
    )

    @model.trigger
    def trigger(obs, state, emit):
        miss = obs.seen
        miss -= state.interpolate(obs).u
        miss[0] += obs.seen[0] + state.interpolate(obs.y, obs.x).v[1]
        for j, i in nearby(obs):
            w = 1 / (1 + (j - obs.y) ** 2 + (i - obs.x) ** 2)
            emit(j, i, pull=w * miss, weight=w, top=(w, state[j, i].n[1]))
        emit.spread(obs, lambda d: 1 / (1 + d), pull=obs.t, top=[1, obs.t])

    @model.aggregate
    def aggregate(cell, total, state):
        old = cell.u
        cell.u = 0.5 * (state[cell.y, cell.x - 1].u + state[cell.y + 1, cell.x].v)
        if ordered:
            for each in total:
                cell.v += 0.125 * (each.pull - cell.v)
            if len(total):
                cell.u += total.weight @ total.pull + total.top[-1, 1]
        else:
            cell.v = old + total.pull / (total.weight + 4)
            cell.u[1:] += max(total.top[1], 0.0)
        cell.n += 1
        cell.n[1] = cell.x
        cell.t = old[-1]

    return model


def inputs(size, shape=(4, 6), rows=7):
    initial = {name: RANDOM.random((*shape, size)) for name in "uv"} | {"t": 0, "n": [3, 4]}
    batch = {axis: (n - 1) * RANDOM.random(rows) for axis, n in zip("yx", shape, strict=True)}
    return initial, batch | {"t": RANDOM.random(rows), "seen": RANDOM.random((rows, size))}


@pytest.mark.parametrize(("size", "ordered"), [(3, False), (3, True), (70, False), (40, True)])
def test_compiled_vectors_give_the_bits_of_plain_python(size, ordered):
    model, (initial, batch) = ensemble(size, ordered), inputs(size)
    compiled, plain = (
        stratus.reference(
            model, initial, [(1, batch)], until=2, periodic=(False, True), compiled=it
        )
        for it in (True, False)
    )
    assert compiled.u.dims == ("y", "x", f"member_{size}")
    # NumPy's `@` adds in an order of its own.
    xr.testing.assert_allclose(compiled, plain, rtol=1e-6 * ordered, atol=0)


def doubling(**state):
    model = Model(state=state)

    @model.aggregate
    def aggregate(cell, total):
        for name in names:
            setattr(cell, name, 2 * getattr(cell, name))

    names = tuple(state)
    return model


def test_forty_members_of_ten_variables_share_one_dimension():
    model = doubling(**{f"v{n}": ("f4", 40) for n in range(10)})
    initial = {name: RANDOM.random((2, 3, 4, 40), "f4") for name in model.state}
    state = stratus.reference(model, initial)
    assert state.v9.dims == ("z", "y", "x", "member")
    assert all((state[name] == 2 * initial[name]).all() for name in initial)


def test_members_are_found_in_any_form_of_initial_state():
    model, values = doubling(u=("f8", 3)), RANDOM.random((3, 5, 3))
    labelled = xr.DataArray(values, dims=("y", "x", "realization"))
    for given in [
        {"u": values},
        {"u": values.tolist()},
        labelled.transpose("realization", "x", "y").to_dataset(name="u"),
        lambda y, x: {"u": values[y, x]},
    ]:
        assert (stratus.reference(model, given, shape=(3, 5)).u == 2 * values).all()
    first = np.moveaxis(values[:2], -1, 0)
    assert (stratus.reference(model, {"u": first}).u == 2 * values[:2]).all()
    assert (stratus.reference(model, {"u": 1}, shape=(2,)).u == np.full((2, 3), 2)).all()
    with pytest.raises(stratus.InvalidError, match=r"`u` has shape \(4, 5\).* 3 members"):
        stratus.reference(model, {"u": np.zeros((4, 5))})
    with pytest.raises(stratus.InvalidError, match=r"`u\[1\]` has values that are missing"):
        stratus.reference(model, {"u": [[0, np.nan, 0]]})


def test_a_vector_column_may_be_an_array_a_list_or_a_dimension():
    model, (initial, batch) = ensemble(3), inputs(3)
    wanted = stratus.reference(model, initial, [(1, batch)])
    lists = pa.table(batch | {"seen": batch["seen"].tolist()})
    labelled = xr.Dataset({k: (("row", "member")[: v.ndim], v) for k, v in batch.items()})
    for given in (lists, lists.to_pandas(), labelled):
        assert stratus.reference(model, initial, [(1, given)]).equals(wanted)
    with pytest.raises(stratus.InvalidError, match="`seen` needs 3 numbers a row"):
        stratus.reference(model, initial, [(1, batch | {"seen": batch["t"]})])


@pytest.mark.parametrize(
    ("declaration", "message"),
    [
        ({"state": {"u": ("f4", 0)}}, "or a vector"),
        ({"state": {"u": ("f4", (2, 2))}}, "or a vector"),
        ({"state": {"u": ("f4", 16385)}}, "state has 16385 values"),
        ({"state": {"u": ("f4", 2), "member": "f4"}}, "Rename that field"),
        ({"state": {"u": "f4"}, "observation": {"x": ("f4", 2)}}, "cannot be a vector"),
    ],
)
def test_a_bad_vector_is_refused_when_it_is_declared(declaration, message):
    with pytest.raises(stratus.ModelError, match=message):
        Model(**declaration)


def test_a_mistake_names_the_vector_and_the_line():
    model = Model(state={"t": "f4", "u": ("f4", 3)})

    @model.aggregate
    def too_short(cell, total):
        cell.u = np.zeros(2)

    with pytest.raises(stratus.ModelError, match=r"(?s)`u` has 3 members.*np\.zeros\(2\)"):
        model.compile(1)

    @model.aggregate
    def too_large(cell, total):
        cell.u[2] = 1e300

    with pytest.raises(stratus.ModelError, match=r"(?s)left `u\[2\]` as inf.*1e300"):
        stratus.reference(model, {"t": np.zeros(2), "u": 0})


def test_compiling_parses_no_type_because_python_3_11_cannot_parse_in_two_threads(monkeypatch):
    with monkeypatch.context() as patch:
        patch.delattr(ast, "literal_eval")
        ensemble(11).compile(2)


@pytest.mark.parametrize("periodic", [False, True])
def test_a_vector_that_many_cells_share_reaches_each_in_order(periodic):
    model = Model(
        state={"v": ("f8", 3)},
        observation={"seen": ("f8", 3)},
        transition={"near": Ordered(), "pull": Ordered(size=3), "one": Ordered(size=1)},
        reach=2,
    )

    @model.trigger
    def trigger(obs, state, emit):
        for scale in (1.0, -0.5):
            pull = scale * obs.seen
            for k, j, i in nearby(obs):
                if (k + j + i) % 3:
                    emit(k, j, i, near=i - obs.x, pull=pull, one=j + scale)
            emit(round(obs.z), round(obs.y), round(obs.x), pull=pull + 1)
        for k, j, i in nearby(obs):
            if i % 2:
                emit(k, j, i, pull=obs.seen if j % 2 else pull)

    @model.aggregate
    def aggregate(cell, total):
        for each in total:
            cell.v = 0.75 * cell.v + each.pull * (1 + each.near) + each.one

    random, shape = np.random.default_rng(0), (4, 4, 9)
    rows = {axis: random.uniform(0, n - 1, 80) for axis, n in zip("zyx", shape, strict=True)}
    batches = [(1, rows | {"seen": random.normal(size=(80, 3))})]
    initial, grid = {"v": np.zeros((*shape, 3))}, stratus.Grid(shape, periodic=[periodic] * 3)
    compiled, plain = (
        stratus.reference(model, initial, batches, 1, grid=grid, compiled=it).v.values
        for it in (True, False)
    )
    assert plain[:, :, 1::2].all()
    np.testing.assert_array_equal(compiled, plain)
