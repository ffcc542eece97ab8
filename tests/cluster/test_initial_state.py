"""Where iteration 0 can come from."""

import contextlib
import itertools
import os
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging
from cluster.test_scripts_again import still
from stratus.client.initial import Initial, _samples
from stratus.client.rechunk import unchunked

CASE = Case((20, 300, 401))
SMALL = Case()
#: One slab, and a few pieces.
SPARSE = (8, 300, 300)


def test_several_clients_load_parts_of_a_function_at_once(cluster, name):
    whole, boxes = CASE.initial["t"], [[], [], []]

    def load(index):
        def initial(*box):
            boxes[index].append(tuple((side.start, side.stop) for side in box))
            return {"t": whole[box]}

        return cluster.simulation(name, nudging(), initial, shape=CASE.shape, part=(index, 3))

    with ThreadPoolExecutor() as pool:
        simulation, *_ = pool.map(load, range(3))
    simulation.wait(0)
    assert_same_bits(simulation.read(0), CASE.initial)
    # Each client reads one cell, each sample and the one slab once, and its own pieces once.
    # It reads them twice if others have loaded some.
    slab, pieces = tuple((0, length) for length in CASE.shape), Counter()
    samples = Counter(tuple((s.start, s.stop) for s in box) for box in _samples(CASE.shape))
    for own in map(Counter, boxes):
        assert own.pop(slab) == 1
        assert own.pop(((0, 1),) * 3, 0) <= 1
        assert own >= samples
        assert set((own - samples).values()) in ({1}, {2})
        pieces.update(set(own - samples))
    reads = np.zeros(CASE.shape, int)
    for box, count in pieces.items():
        reads[tuple(slice(*side) for side in box)] += count
    assert (reads == 1).all()


class Levels:
    """A lazy array with one chunk for each level, which counts how often each is read."""

    def __init__(self, values):
        self._values, self.shape, self.dtype = values, values.shape, values.dtype
        self.chunks, self.ndim = (1, *values.shape[1:]), values.ndim
        self.reads = np.zeros(len(values), int)

    def __getitem__(self, box):
        self.reads[box[0]] += 1
        return self._values[box]


def test_a_chunk_that_many_blocks_share_is_read_once(cluster, name):
    levels = Levels(CASE.initial["t"])
    assert_same_bits(cluster.simulation(name, nudging(), {"t": levels}).read(0), CASE.initial)
    assert set(levels.reads) == {1}


def test_a_netcdf_file_that_is_compressed_by_level_is_unpacked_in_advance(tmp_path):
    encoding = {"t": {"zlib": True, "chunksizes": (1, *CASE.shape[1:])}}
    dataset = xr.Dataset({"t": (("z", "y", "x"), CASE.initial["t"])})
    dataset.to_netcdf(tmp_path / "levels.nc", encoding=encoding)
    with xr.open_dataset(tmp_path / "levels.nc", cache=False) as opened:
        stored = opened["t"]
        copy = unchunked(stored)
    assert copy is not stored
    assert copy.identical(dataset["t"])


@pytest.mark.filterwarnings("error:.*not compared")
def test_a_load_that_was_cut_short_is_finished_by_the_same_call(cluster, name):
    cluster.simulation(name, nudging(), CASE.initial, part=(1, 2))
    assert cluster.open(name).committed == -1
    resumed = cluster.simulation(name, nudging(), CASE.initial)
    assert_same_bits(resumed.read(), CASE.initial)


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("form", ["dataset", "background.zarr", "background.nc"])
def test_a_dataset_brings_its_grid_and_units_in_any_order_of_axes(cluster, name, tmp_path, form):
    grid = stratus.Grid(SMALL.shape, origin=(50, 4e6, 5e5), spacing=250, projection="EPSG:32614")
    field = xr.DataArray(SMALL.initial["t"], grid.coordinates(), attrs={"units": "K"})
    source = xr.Dataset({"t": field.transpose("x", "z", "y"), "crs": ((), 0, grid.crs.to_cf())})
    if form != "dataset":
        dated, source = source.expand_dims("time"), tmp_path / form
        dated.to_zarr(source) if form.endswith("zarr") else dated.to_netcdf(source)
    simulation = cluster.simulation(name, nudging(), source)
    state = simulation.read()
    assert_same_bits(state, SMALL.initial)
    assert simulation.grid == grid
    assert state.t.attrs == {"units": "K", "grid_mapping": "crs"}
    assert state.x.standard_name == "projection_x_coordinate"


def test_a_sounding_fills_every_column(cluster, name):
    sounding = xr.DataArray(np.arange(6.0), dims="z")
    state = cluster.simulation(name, nudging(), {"t": sounding}, shape=SMALL.shape).read()
    assert (state.t == sounding).all()


@pytest.mark.parametrize(
    ("initial", "complaint"),
    [
        ({"t": np.full(SMALL.shape, np.nan)}, "not finite"),
        ({"t": 1e39}, "beyond float32"),
        ({"t": np.zeros((2, 2, 2))}, "does not fit"),
        ({"temperature": 0.0}, "has no t"),
        (lambda z, y, x: 0.0, "must return a dict"),
        (None, "Give `initial=`"),
        ("nowhere.zarr", "Cannot open"),
    ],
)
def test_a_bad_initial_state_is_refused_before_it_takes_the_name(cluster, name, initial, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        cluster.simulation(name, nudging(), initial, shape=SMALL.shape)
    with pytest.raises(stratus.NotFoundError):
        cluster.open(name)


def test_resuming_with_one_other_cell_is_refused(cluster, name):
    first = cluster.simulation(name, nudging(), SMALL.initial, attributes={"title": "first"})
    changed = SMALL.initial
    changed["t"][3, 7, 9] += 1
    for other in changed, lambda *box: {"t": changed["t"][box]}:
        with pytest.raises(stratus.ConflictError, match="another initial state"):
            cluster.simulation(name, nudging(), other)
    cells = SMALL.initial["t"]
    for same in None, {"t": cells.astype("f8")}, lambda *box: {"t": cells[box]}:
        again = cluster.simulation(name, nudging(), same, attributes={"title": "first"})
        assert again.id == first.id


def test_resuming_compares_coordinates_as_well_as_values(cluster, name):
    field = xr.DataArray(SMALL.initial["t"], stratus.Grid(SMALL.shape, spacing=5).coordinates())
    first = cluster.simulation(name, nudging(), {"t": field})
    assert cluster.simulation(name, nudging(), {"t": field[:, ::-1]}).id == first.id
    with pytest.raises(stratus.InvalidError, match="but the grid has it at"):
        cluster.simulation(name, nudging(), {"t": field.assign_coords(x=field.x + 5)})


def moved_by_one_cell():
    """A state that differs from the case's in the first piece, and outside the sample."""
    moved = CASE.initial["t"].copy()
    moved[-1, 7, 9] += 1
    return moved


def load_function(cluster, name, cells, part=None):
    def initial(*box):
        return {"t": cells[box]}

    return cluster.simulation(name, nudging(), initial, shape=CASE.shape, part=part)


@pytest.mark.parametrize("hash_of_0_2_0", [None, "sample"])
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_a_load_that_0_2_0_began_never_mixes_two_states(cluster, name, monkeypatch, hash_of_0_2_0):
    cells = CASE.initial["t"]
    with monkeypatch.context() as old:
        old.setattr(Initial, "fingerprint", lambda self: hash_of_0_2_0 and self._sample())
        load_function(cluster, name, cells, (0, 2))
    with pytest.raises(stratus.ConflictError, match="without `part`"):
        load_function(cluster, name, cells, (1, 2))
    with pytest.raises(stratus.ConflictError, match="first sent with other values"):
        load_function(cluster, name, moved_by_one_cell())
    assert cluster.open(name).committed == -1
    assert_same_bits(load_function(cluster, name, cells).read(0), CASE.initial)


@pytest.mark.parametrize("part", [None, (0, 2), (1, 2)])
def test_a_resumed_load_never_mixes_two_states(cluster, name, part):
    load_function(cluster, name, CASE.initial["t"], (0, 2))
    with pytest.raises(stratus.ConflictError, match="another initial state"):
        load_function(cluster, name, moved_by_one_cell(), part)
    assert cluster.open(name).committed == -1
    assert_same_bits(load_function(cluster, name, CASE.initial["t"]).read(0), CASE.initial)


def test_a_load_that_an_error_cut_short_never_mixes_two_states(cluster, name, monkeypatch):
    path, send = f"/v1/simulations/{name}/pieces", cluster._transport.send

    def first_piece_only(request, *arguments, **options):
        if request.kind == "piece" and not request.path.endswith("/0"):
            eventually(lambda: cluster._transport.json("GET", path)["pieces"][0]["loaded"])
            raise ZeroDivisionError
        return send(request, *arguments, **options)

    with monkeypatch.context() as failing:
        failing.setattr(cluster._transport, "send", first_piece_only)
        with pytest.raises(ZeroDivisionError):
            load_function(cluster, name, CASE.initial["t"])
    with pytest.raises(stratus.ConflictError, match="another initial state"):
        load_function(cluster, name, moved_by_one_cell())
    assert_same_bits(load_function(cluster, name, CASE.initial["t"]).read(0), CASE.initial)


def test_arrays_are_compared_after_a_load_in_parts_has_ended(cluster, name):
    for index in range(2):
        simulation = cluster.simulation(name, nudging(), CASE.initial, part=(index, 2))
    simulation.wait(0)
    for index in range(2):
        with pytest.raises(stratus.ConflictError, match="another initial state"):
            cluster.simulation(name, nudging(), {"t": moved_by_one_cell()}, part=(index, 2))
        cluster.simulation(name, nudging(), CASE.initial, part=(index, 2))


def test_of_two_clients_that_begin_at_once_with_two_states_one_is_refused(cluster, name):
    pending = [(0, 2)]

    def initial(*box):
        # This client has already found that the simulation does not exist.
        if pending:
            load_function(cluster, name, CASE.initial["t"], pending.pop())
        return {"t": moved[box]}

    moved = moved_by_one_cell()
    with pytest.raises(stratus.ConflictError, match="exists with another"):
        cluster.simulation(name, nudging(), initial, shape=CASE.shape, part=(1, 2))
    assert cluster.open(name).committed == -1


def test_a_script_can_run_again_with_its_attributes_retention_and_tags(cluster, name):
    places = {"lat": [35.0, 35.5, 36.0], "lon": [-98.0, -97.5, -97.0]}
    background = xr.Dataset({"t": (("z", "lat", "lon"), np.zeros((1, 3, 3)))}, places)

    def script():
        options = {"attributes": {"title": "Analysis"}, "retention": 50}
        simulation = cluster.simulation(name, nudging(), background, **options)
        simulation.run(2)
        assert simulation.tag("spun-up") == 2
        simulation.run(4)
        return simulation

    script().set_retention(10)
    assert script().retention == 10
    with pytest.raises(stratus.ConflictError, match="untag it first"):
        script().tag("spun-up")


def test_a_part_that_comes_after_the_others_have_finished_a_load_is_compared(cluster, name):
    load_function(cluster, name, CASE.initial["t"]).run(1)
    for index in range(2):
        with pytest.raises(stratus.ConflictError, match="another initial state"):
            load_function(cluster, name, moved_by_one_cell(), (index, 2))
        load_function(cluster, name, CASE.initial["t"], (index, 2))


def test_a_file_that_is_written_over_during_a_load_is_refused(cluster, name, tmp_path, monkeypatch):
    for file, value in ("a.nc", 1), ("b.nc", 2):
        xr.Dataset({"t": (list("zyx"), np.full(SMALL.shape, value, "f4"))}).to_netcdf(
            tmp_path / file
        )
    fingerprint = Initial.fingerprint

    def then_overwrite(self, **options):
        hashed = fingerprint(self, **options)
        shutil.copy2(tmp_path / "b.nc", tmp_path / "a.nc")
        return hashed

    os.utime(tmp_path / "a.nc", (0, 0))
    monkeypatch.setattr(Initial, "fingerprint", then_overwrite)
    with pytest.raises(stratus.ConflictError, match="was replaced"):
        cluster.simulation(name, nudging(), tmp_path / "a.nc")
    assert cluster.open(name).committed == -1


@pytest.mark.parametrize("part", [None, (0, 2)])
@pytest.mark.parametrize("after", ["fingerprint", "reader"])
@pytest.mark.parametrize("is_function", [False, True])
def test_no_cell_is_loaded_from_a_source_that_changed_after_it_was_hashed(
    cluster, name, tmp_path, monkeypatch, is_function, after, part
):
    np.save(tmp_path / "t.npy", CASE.initial["t"])
    mapped, step = np.load(tmp_path / "t.npy", mmap_mode="r+"), getattr(Initial, after)
    source = (lambda *box: {"t": mapped[box]}) if is_function else {"t": mapped}

    def then_change(*arguments, **options):
        done = step(*arguments, **options)
        mapped[:] = moved_by_one_cell()
        return done

    with monkeypatch.context() as changing:
        changing.setattr(Initial, after, then_change)
        with pytest.raises(stratus.ConflictError, match="was replaced"):
            cluster.simulation(name, nudging(), source, shape=CASE.shape, part=part)
    assert_same_bits(cluster.simulation(name, nudging(), CASE.initial).read(0), CASE.initial)


@pytest.mark.parametrize("is_seeded", [False, True])
def test_one_client_can_load_noise_that_depends_on_the_box_or_the_call(cluster, name, is_seeded):
    def initial(*box):
        random = np.random.default_rng([side.start for side in box] if is_seeded else None)
        return {"t": random.random([side.stop - side.start for side in box])}

    assert cluster.simulation(name, nudging(), initial, shape=CASE.shape).committed == 0


def specks(reads):
    """Zeros, but for one cell in these reads of boxes that are larger than a sample's."""
    count = itertools.count()

    def initial(*box):
        cells = np.zeros([side.stop - side.start for side in box], "f4")
        if cells.size > 1000 and (read := next(count)) in reads:
            cells.flat[read] = 1
        return {"t": cells}

    return initial


@pytest.mark.parametrize("read", range(12))
def test_noise_so_sparse_that_one_read_has_it_is_loaded_as_it_was_hashed(cluster, name, read):
    simulation = cluster.simulation(name, nudging(), specks({read}), shape=SPARSE)
    if simulation.read(0).t.any():
        with pytest.raises(stratus.ConflictError, match="another initial state"):
            cluster.simulation(name, nudging(), specks(()))
    assert simulation.committed == 0


@pytest.mark.parametrize("first", [(), range(1000), range(0, 1000, 2), range(2, 1000)])
@pytest.mark.parametrize("second", [(), range(1, 1000), range(1, 1000, 2)])
def test_a_resumed_load_never_mixes_two_draws_of_noise(cluster, name, monkeypatch, first, second):
    with monkeypatch.context() as halved, contextlib.suppress(stratus.ConflictError):
        halved.setattr("stratus.client.pieces.share_of", lambda pieces, _: pieces[:1])
        cluster.simulation(name, nudging(), specks(first), shape=SPARSE, part=(0, 1))
    assert cluster.open(name).committed == -1
    with contextlib.suppress(stratus.ConflictError):
        # The hash of both draws can only be that of zeros.
        assert not cluster.simulation(name, nudging(), specks(second)).read(0).t.any()


def test_an_array_that_keeps_changing_is_not_taken_for_noise(cluster, name, monkeypatch):
    values, cells = np.zeros(SPARSE, "f4"), Initial.cells

    def rewritten(self, box):
        values[:] += 1
        return cells(self, box)

    monkeypatch.setattr(Initial, "cells", rewritten)
    with pytest.raises(stratus.ConflictError, match="was replaced"):
        cluster.simulation(name, nudging(), {"t": values})


def test_noise_with_two_outcomes_is_not_taken_for_a_function_of_its_box(cluster, name):
    tosses = Counter()

    def coin(*box):
        """Heads for each slab. For each piece, it is tails twice and then heads."""
        extent = tuple(side.stop - side.start for side in box)
        tosses[str(box)] += 1
        return {"t": extent != SPARSE and np.prod(extent) > 1000 and tosses[str(box)] <= 2}

    assert not cluster.simulation(name, nudging(), coin, shape=SPARSE).read(0).t.any()


@pytest.mark.parametrize("slab_bytes", [700, 100_000, 1 << 20])
def test_the_pieces_of_a_steady_source_are_not_cut_from_slabs(monkeypatch, slab_bytes):
    monkeypatch.setattr("stratus.client.initial.SLAB_BYTES", slab_bytes)
    monkeypatch.delattr(Initial, "_from_slabs")
    values = np.arange(3 * 200 * 300, dtype="f4").reshape(3, 200, 300)
    source = Initial({"t": values}, nudging(), None, None)
    boxes = [np.s_[0:3, 12:150, 0:131], np.s_[1:3, 150:200, 131:300]]
    source.fingerprint()
    assert all((source.reader(boxes)(box)["t"] == values[box]).all() for box in boxes)


def test_a_coin_that_always_falls_one_way_for_pieces_is_loaded_as_it_was_hashed(cluster, name):
    def coin(*box):
        """Tails for the slab and for the samples. Heads for each piece."""
        return {"t": 1000 < np.prod([side.stop - side.start for side in box]) < np.prod(SPARSE)}

    cluster.simulation(name, nudging(), coin, shape=SPARSE)
    assert not cluster.simulation(name, nudging(), lambda *_: {"t": 0}).read(0).t.any()


def seeded_by_its_box(*box):
    random = np.random.default_rng([end for side in box for end in (side.start, side.stop)])
    return {"t": random.random([side.stop - side.start for side in box])}


@pytest.mark.parametrize("parts", [1, 2])
@pytest.mark.parametrize("has_disk", [True, False])
def test_a_function_of_its_box_gives_a_cluster_the_cells_that_it_gives_the_reference(
    cluster, name, monkeypatch, parts, has_disk
):
    monkeypatch.setattr("stratus.client.initial.SLAB_BYTES", 250_000)
    if has_disk:
        monkeypatch.delattr(Initial, "_from_slabs")
    else:
        monkeypatch.setattr(os, "pwrite", lambda *_: 0)
    for index in range(parts):
        options = {"shape": SPARSE, "part": (index, parts)}
        simulation = cluster.simulation(name, nudging(), seeded_by_its_box, **options)
    simulation.wait(0)
    expected = {"t": stratus.reference(nudging(), seeded_by_its_box, until=0, shape=SPARSE).t.data}
    assert_same_bits(simulation.read(0), expected)


@pytest.mark.parametrize("part", [None, (1, 2)])
def test_pieces_that_0_2_0_read_alone_are_not_mixed_with_those_of_slabs(
    cluster, name, monkeypatch, part
):
    with monkeypatch.context() as old:
        old.setattr(Initial, "reader", lambda self, _: self.cells)
        cluster.simulation(name, nudging(), seeded_by_its_box, shape=SPARSE, part=(0, 2))
    with pytest.raises(stratus.ConflictError, match="first sent with other values"):
        cluster.simulation(name, nudging(), seeded_by_its_box, part=part)
    assert cluster.open(name).committed == -1


@pytest.mark.parametrize("axis", ["height", "lat"])
def test_a_file_with_one_level_of_an_axis_does_not_fill_the_grid(cluster, name, tmp_path, axis):
    places = {"height": [0.0, 1000], "lat": [10.0, 11], "lon": [0.0, 1]}
    whole = xr.DataArray(np.zeros((2, 2, 2)), places, name="t").to_dataset()
    whole.isel({axis: [1]}).to_netcdf(path := tmp_path / "one.nc")
    sim = cluster.simulation(name, model := still({"t": "f8"}), whole)
    with pytest.raises(stratus.InvalidError, match="does not fit"):
        sim.assign(path)
    with pytest.raises(stratus.InvalidError, match="does not fit"):
        stratus.reference(model, path, grid=sim.grid)


def test_a_commit_may_hold_the_default_fill_value_of_netcdf(cluster, name, tmp_path):
    cells = np.array([9.969209968386869e36, 1], "f4")
    sim = cluster.simulation(name, model := still({"t": "f4"}), {"t": cells})
    for source in sim.read(), sim.export(tmp_path / "backup"):
        assert (stratus.reference(model, source).t == cells).all()


@pytest.mark.parametrize(
    "grid",
    [
        stratus.Grid((3, 4, 5), spacing=1000, levels=100 * np.arange(60.0).reshape(3, 4, 5)),
        stratus.Grid((3, 4, 5), levels=[0, 10, 20], periodic=(False, False, True)),
        stratus.Grid((2, 4), spacing=(1, 90), projection="EPSG:4326"),
    ],
)
def test_every_dataset_of_a_state_starts_a_simulation_on_its_grid(cluster, name, tmp_path, grid):
    sim = cluster.simulation(name, model := still({"t": "f4"}), {"t": 1}, grid=grid)
    sources = sim.export(tmp_path / "backup"), sim.read([0]).isel(iteration=0)
    for number, source in enumerate([*sources, stratus.reference(model, {"t": 1}, grid=grid)]):
        assert cluster.simulation(f"{name}-{number}", model, source).grid == grid


def test_a_variable_of_a_classic_file_that_is_cut_short_is_refused(tmp_path):
    xr.Dataset({"T2": ("x", np.ones(99))}).to_netcdf(
        path := tmp_path / "a.nc", format="NETCDF3_64BIT"
    )
    os.truncate(path, path.stat().st_size - 16)
    with xr.open_dataset(path) as file, pytest.raises(stratus.InvalidError, match="Cannot read"):
        stratus.reference(still({"t": "f8"}), {"t": file.T2})


def test_members_that_only_an_attribute_labels_are_not_exchanged(cluster, name):
    one, other = (
        cluster.simulation(
            f"{name}-{it}",
            still({"t": ("f8", 3)}),
            {"t": xr.DataArray([[1, 2, 3]], {"member": [*it]}, ("x", "member"))},
        )
        for it in ("abc", "cba")
    )
    served = xr.open_zarr(one.url(), storage_options=cluster.storage_options)
    with pytest.raises(stratus.InvalidError, match="has no coordinate"):
        other.assign(served)
    assert one.assign(served).first_iteration == 1
