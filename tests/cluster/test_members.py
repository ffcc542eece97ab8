"""The members of a vector are found, matched and checked alike in every input."""

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import stratus

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

SIZE = 4
model = stratus.Model(
    state={"t": ("f4", SIZE), "twin": ("f4", SIZE)},
    observation={"add": ("f4", SIZE)},
    transition={"add": stratus.Sum(size=SIZE)},
    lifetime=1,
)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), add=obs.add)


@model.aggregate
def aggregate(cell, total):
    cell.t += total.add


def ensemble(labels):
    """Member `n` holds `n + 1` in each of five cells."""
    values = np.arange(1.0, SIZE + 1)[:, None] * np.ones(5)
    return xr.DataArray(values, {"member": labels}, ("member", "x"))


@pytest.mark.parametrize("labels", [[1, 2, 10, 11], ["control", "b", "a", "c"]])
def test_labelled_members_keep_their_places_and_their_labels(cluster, name, tmp_path, labels):
    t = ensemble(labels)
    mixed = t.isel(member=[2, 0, 3, 1])
    initial, forecast = {"t": t, "twin": mixed}, {"t": 10 * mixed}
    added = mixed.isel(x=[0]).rename(x="row")
    tables = [{"x": [1], "add": added}, xr.Dataset({"x": ("row", [2]), "add": added})]
    cluster.simulation(name, model, initial, attributes={"title": "twins"})
    sim = cluster.simulation(name, model, attributes={"title": "twins"})
    sim.probe("mast", {"x": [1]})
    inputs = [(sim.assign(forecast), forecast), *((sim.observe(it), it) for it in tables)]
    state = sim.run(1)
    assert state.member.values.tolist() == labels
    assert state.twin.values.tolist() == [[1, 2, 3, 4]] * 5
    assert state.t.values[:3].tolist() == [[10, 20, 30, 40], [11, 22, 33, 44], [11, 22, 33, 44]]
    wanted = stratus.reference(model, initial, inputs, probes={"mast": {"x": [1]}})
    assert state.equals(wanted)
    assert sim.probes["mast"].equals(wanted.probes["mast"])
    assert sim.probes["mast"].t.sel(member=labels[1]) == 22
    restored = cluster.simulation(f"{name}-b", model, sim.export(tmp_path / "backup"))
    assert restored.fork(f"{name}-c").read().member.values.tolist() == labels


@pytest.mark.parametrize(
    ("first", "later", "complaint"),
    [
        ([1, 2, 3, 4], [0, 1, 2, 3], r"but the state's are \[1, 2, 3, 4\]"),
        ([1, 2, 3, 4], [1, 1, 2, 3], "some come twice"),
        (None, [1, 10, 11, 2], "the state's have no labels"),
        (None, ["m1", "m10", "m11", "m2"], "the state's have no labels"),
    ],
)
def test_members_that_cannot_be_matched_are_refused(cluster, name, first, later, complaint):
    initial = {"t": np.zeros((5, SIZE)) if first is None else ensemble(first), "twin": 0}
    sim, given = cluster.simulation(name, model, initial), ensemble(later)
    for refused in (
        lambda: sim.assign({"t": given}),
        lambda: sim.observe({"x": np.arange(5), "add": given}),
        lambda: stratus.reference(model, initial, assignments=[(1, {"t": given})]),
    ):
        with pytest.raises(stratus.InvalidError, match=complaint):
            refused()
    assert not list(sim.batches())


def test_an_axis_of_the_grid_is_not_taken_for_the_members(cluster, name):
    shape, letkf = (SIZE, 5, 6), stratus.models.letkf(SIZE, 1)
    theta = np.arange(SIZE)[:, None, None] + np.zeros(shape)
    sim = cluster.simulation(name, letkf, {"u": 0}, shape=shape)
    labelled = [xr.DataArray(theta, dims=(it, "y", "x")) for it in ("z", "k", "model_level_number")]
    for field in theta, theta[:, :1, :1], xr.DataArray(theta), *labelled:
        with pytest.raises(stratus.InvalidError, match="declares 4 members"):
            sim.assign({"u": field})
        with pytest.raises(stratus.InvalidError, match="declares 4 members"):
            stratus.reference(letkf, {"u": field}, shape=shape)
    pair = stratus.models.letkf(SIZE, 1, fields=["u", "theta"])
    with pytest.raises(stratus.InvalidError, match="`theta` has shape"):
        stratus.reference(pair, {"u": np.zeros((*shape, SIZE)), "theta": theta})
    for field in xr.DataArray(theta, dims=("member", "y", "x")), np.arange(SIZE):
        state = stratus.reference(letkf, {"u": field}, shape=shape, until=0)
        assert (state.u.values == np.arange(SIZE)).all()


def test_the_rows_of_a_batch_are_not_taken_for_the_members():
    table = xr.Dataset({"x": ("row", np.arange(SIZE)), "add": ("row", np.ones(SIZE))})
    with pytest.raises(stratus.InvalidError, match="needs 4 numbers a row"):
        stratus.reference(model, {"t": 0, "twin": 0}, [(1, table)], shape=(5,))


def test_a_member_that_was_never_written_is_refused(cluster, name, tmp_path):
    with netCDF4.Dataset(path := tmp_path / "forecast.nc", "w") as file:
        file.createDimension("member", SIZE)
        file.createDimension("x", 5)
        for field in "t", "twin", "add":
            file.createVariable(field, "f4", ("member", "x"))[:3] = 280
    stored = zarr.create_array(tmp_path / "t", shape=(SIZE, 5), chunks=(1, 5), dtype="f4")
    stored[:3] = 280
    sim = cluster.simulation(name, model, {"t": 0, "twin": 0}, shape=(5,))
    for source in path, xr.load_dataset(path), {"t": stored, "twin": 0}:
        with pytest.raises(stratus.InvalidError, match=r"`t\[3\]`"):
            sim.assign(source)
        with pytest.raises(stratus.InvalidError, match=r"`t\[3\]`"):
            cluster.simulation(f"{name}-b", model, source)
    with pytest.raises(stratus.InvalidError, match=r"add\[3\]"):
        sim.observe(xr.load_dataset(path))
    assert not list(sim.batches())


def test_packed_members_of_a_zarr_array_are_unpacked(tmp_path):
    values, packing = np.full((5, SIZE), 4, "i2"), {"scale_factor": 0.5}
    stored = zarr.create_array(tmp_path / "t", data=values, attributes=packing)
    assert (stratus.reference(model, {"t": stored, "twin": 0}, until=0).t == 2).all()


def test_the_labels_of_pandas_place_members_too():
    t = ensemble(["control", "b", "a", "c"])
    mixed = pd.Series({"c": 4.0, "control": 1.0, "a": 3.0, "b": 2.0})
    batch = {"x": [0], "add": pd.DataFrame([10 * mixed])}
    state = stratus.reference(
        model, {"t": t, "twin": 0}, [(1, batch)], assignments=[(1, {"t": mixed})]
    )
    assert state.t[0].values.tolist() == [11, 22, 33, 44]


def test_the_rows_of_a_dataframe_of_members_are_paired_by_their_labels():
    added = pd.DataFrame([[1] * SIZE, [2] * SIZE], ["a", "b"])
    batch = {"x": pd.Series({"b": 0, "a": 1}), "add": added}
    state = stratus.reference(model, {"t": np.zeros((2, SIZE)), "twin": 0}, [(1, batch)])
    assert state.t[:, 0].values.tolist() == [2, 1]


def test_members_of_different_shapes_are_refused():
    with pytest.raises(stratus.InvalidError, match="members of `t` differ in shape"):
        stratus.reference(model, {"t": [np.zeros(5), 1, 2, 3], "twin": 0})


def test_one_member_is_assigned_and_read_alone(cluster, name, monkeypatch):
    values = np.arange(5.0 * SIZE).reshape(5, SIZE)
    initial, new = {"t": values, "twin": -values}, {"t": np.arange(5) + 100, "twin": 7}
    sim = cluster.simulation(name, model, initial)
    ack = sim.assign(new, "forecast", member=2)
    with pytest.raises(stratus.ConflictError, match="other values"):
        sim.assign(new, "forecast", member=1)
    state, expected = sim.run(1), values.copy()
    expected[:, 2] = new["t"]
    for compiled in True, False:
        same = stratus.reference(
            model, initial, until=1, assignments=[(ack, new, 2)], compiled=compiled
        )
        assert (same.t == expected).all()
        assert (same.twin == state.twin).all()

    sizes, exchange = [], cluster._transport.exchange

    def measured(request, *arguments):
        url, answer = exchange(request, *arguments)
        sizes.extend([len(answer.body)] if request.kind == "cells" else [])
        return url, answer

    monkeypatch.setattr(cluster._transport, "exchange", measured)
    for chosen in 2, -1, slice(1, 3), slice(0, 4, 2), slice(2, 2):
        assert np.array_equal(sim.read().t.isel(member=chosen), expected[:, chosen])
    assert sizes == [20, 20, 40, 60]


@pytest.mark.parametrize("member", [-1, SIZE, 1.0, True, "a", [1]])
def test_a_member_that_the_field_lacks_is_refused(cluster, name, member):
    sim = cluster.simulation(name, model, {"t": 0, "twin": 0}, shape=(5,))
    with pytest.raises(stratus.InvalidError, match="has the members 0 to 3"):
        sim.assign({"t": 1}, member=member)


def test_the_reference_assigns_only_the_member_that_an_acknowledgment_names(cluster, name):
    model = stratus.Model({"one": ("f8", 1), "u": ("f8", 3)})
    model.aggregate(lambda cell, total: None)
    initial, new = {"one": 1.0, "u": 1.0}, [{"u": 5.0}, {"one": 6.0, "u": 6.0}]
    sim = cluster.simulation(name, model, initial, shape=(4, 4))
    acks = [sim.assign(new[0], id="last", member=2), sim.assign(new[1], id="first", member=0)]
    assert [it.member for it in acks] == [2, 0]
    assert acks == list(sim.batches())
    found = sim.run(1)
    assert found.u[0, 0].values.tolist() == [6, 1, 5]
    assert found.equals(
        stratus.reference(model, initial, zip(acks, new, strict=True), 1, shape=(4, 4))
    )
