"""Every way of sending observations, and every way of getting it wrong."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, counting, nudging, observe

CASE = Case()


@pytest.fixture
def simulation(cluster, name):
    return cluster.simulation(name, nudging(), CASE.initial)


def test_every_kind_of_table_is_the_same_batch(simulation, tmp_path):
    columns = CASE.batch(0)
    frame = pd.DataFrame(columns).assign(station="ignored")
    frame.to_parquet(tmp_path / "batch.parquet")
    forms = [
        columns,
        {name: values.astype(">f8") for name, values in reversed(columns.items())},
        {name: values.tolist() for name, values in columns.items()},
        pa.table(columns),
        pa.record_batch(columns),
        pa.table(columns).to_reader(max_chunksize=7),
        frame,
        frame.drop(columns="station").to_records(index=False),
        xr.Dataset({name: ("gate", values) for name, values in columns.items()}),
        tmp_path / "batch.parquet",
        str(tmp_path / "batch.parquet"),
    ]
    acks = {simulation.observe(form, id="a/b ü?") for form in forms}
    assert acks == {stratus.Ack("a/b ü?", sequence=0, first_iteration=1, rows=400)}


def test_equal_content_counts_again_under_another_id_or_none(simulation):
    acks = [simulation.observe(CASE.batch(0), id=id) for id in ("a", "b", "a", None, None)]
    assert [ack.sequence for ack in acks] == [0, 1, 0, 2, 3]


def spoiled(column, row, value):
    batch = CASE.batch(0)
    batch[column][row] = value
    return batch


@pytest.mark.parametrize(
    ("batch", "complaint"),
    [
        ({name: CASE.batch(0)[name] for name in "zyx"}, r"\bt\b"),
        (CASE.batch(0) | {"t": ["warm"] * 400}, r"\bt\b"),
        (CASE.batch(0) | {"t": np.zeros(3)}, "equally long"),
        (CASE.batch(0) | {"t": np.zeros((400, 2))}, "one row of numbers"),
        (CASE.batch(0) | {"t": np.ma.masked_equal(np.arange(400.0), 123)}, "row 123"),
        (spoiled("t", 17, np.nan), "row 17"),
        (spoiled("x", 399, CASE.shape[2] - 0.5), "row 399"),
        (spoiled("z", 5, -0.001), "row 5"),
        ({"latitude": [1.0], "longitude": [1.0], "height": [1.0], "t": [1.0]}, "no projection"),
        ([1, 2, 3], "not a batch"),
        (__file__, "not a readable Parquet file"),
    ],
    ids=lambda value: value if isinstance(value, str) and value != __file__ else "",
)
def test_a_bad_batch_is_refused_whole_and_its_id_stays_free(simulation, batch, complaint):
    with pytest.raises(stratus.InvalidError, match=f"(?i){complaint}"):
        simulation.observe(batch, id="radar")
    sent = [observe(simulation, CASE.batch(1), "radar")]
    simulation.run(1)
    assert_same_bits(simulation.read(), CASE.expected(nudging(), sent, 1))


def test_an_id_cannot_be_used_for_other_content(simulation):
    simulation.observe(CASE.batch(0), id="radar")
    with pytest.raises(stratus.ConflictError, match="radar"):
        simulation.observe(spoiled("t", 0, 1.0), id="radar")


def test_a_simulation_cannot_be_resumed_with_another_model_or_grid(cluster, simulation):
    with pytest.raises(stratus.ConflictError):
        cluster.simulation(simulation.name, nudging(reach=1), CASE.initial)
    with pytest.raises(stratus.ConflictError):
        cluster.simulation(simulation.name, nudging(), Case((6, 30, 42)).initial)
    assert cluster.simulation(simulation.name, nudging()).id == simulation.id


def test_a_folder_is_streamed_in_batches_and_sending_it_again_changes_nothing(simulation, tmp_path):
    small, large = CASE.batch(0, 100), CASE.batch(1, 2500)
    pq.write_table(pa.table(small), tmp_path / "a.parquet")
    pq.write_table(pa.table(large), tmp_path / "b.parquet", row_group_size=700)
    acks = simulation.ingest(tmp_path, batch_rows=1000, progress=True)
    assert [ack.id for ack in acks] == [
        "a.parquet",
        "b.parquet",
        "b.parquet#1000",
        "b.parquet#2000",
    ]
    simulation.run(2, progress=True)
    assert simulation.ingest(tmp_path, batch_rows=1000) == acks
    expected = stratus.reference(nudging(), CASE.initial, [(1, small), (1, large)], until=2)
    assert_same_bits(simulation.read(), expected)


def test_observations_by_latitude_and_longitude_land_in_the_cell_at_that_place(cluster, name):
    grid = stratus.Grid.around(35.3, -97.3, shape=(5, 21, 31), spacing=(500, 1e3, 1e3), bottom=300)
    cluster.simulation(name, counting(), {"count": 0}, grid=grid)
    simulation = cluster.open(name)
    assert simulation.grid == grid
    latitude, longitude = (values[4, 25] for values in grid.latitude_longitude())
    simulation.observe(
        {"latitude": [latitude], "longitude": [longitude], "height": [1300], "t": [0]}
    )
    simulation.run(1)
    counts = simulation.read()["count"]
    assert counts.sum() == 27
    assert counts.sel(z=[800, 1300, 1800], y=slice(-7e3, -5e3), x=slice(9e3, 11e3)).sum() == 27
