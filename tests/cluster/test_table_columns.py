"""A table gives the same batch in every form, with its kinds, directions, labels and heights."""

import gzip
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from stratus.client.column_types import SPARSE

GRID = stratus.Grid.around(35, -97, shape=(3, 5, 5), spacing=1000, levels=[0, 300, 9000])
TABLE = pd.DataFrame(
    {"kind": ["T", "wind"], "height": [300.0, 9000], "value": [12.0, 40], "level": [950, 300]}
    | {"east": [np.nan, 1], "north": [np.nan, 0], "up": [np.nan, 0]}
    | {"latitude": 35.0, "longitude": -97.0}
)
SEEN = {"kind": [0, 1], "z": [1, 2], "height": [300, 9000], "value": [12, 40], "ex": [np.nan, 1]}


@pytest.fixture
def sim(cluster, name):
    fields = {"value": "f8", "height": "f4?", "ex": "f4?", "ey": "f4?", "ez": "f4?"}
    diagnostics = dict.fromkeys(SEEN, "f8")
    model = stratus.Model({"t": "f4"}, fields, kinds={"T": 0, "wind": 0}, diagnostics=diagnostics)

    @model.trigger
    def trigger(obs, state, emit):
        emit.diagnostics(kind=obs.kind, z=obs.z, height=obs.height, value=obs.value, ex=obs.ex)

    model.aggregate(lambda cell, total: None)
    simulation = cluster.simulation(name, model, {"t": 0}, grid=GRID)
    simulation.run(1)
    return simulation


def test_every_form_of_a_table_gives_the_model_the_same_rows(sim, tmp_path):
    text = TABLE.to_csv(index=False)
    saved = {"a.csv": text, "b.csv": text.upper(), "c.csv": text.replace(",", " ; ")}
    for name, content in saved.items():
        (tmp_path / name).write_text(content)
    (tmp_path / "D.CSV.GZ").write_bytes(gzip.compress(text.title().encode()))
    in_km = TABLE.to_xarray().assign(height=("index", [0.3, 9], {"units": "km"}), up=0.0)
    forms = [*tmp_path.iterdir(), in_km, TABLE.set_index(["kind", "height"])]
    forms += [TABLE.rename(columns={"kind": "KIND", "east": "East"})]
    forms += [{**it, "value": it["value"][::-1]} for it in (TABLE, TABLE.to_xarray())]
    for form in forms:
        found = sim.diagnostics(form)
        np.testing.assert_allclose([found[it].to_numpy() for it in SEEN], [*SEEN.values()])


def test_columns_with_different_labels_are_not_paired(sim):
    one, other = (TABLE.set_axis(pd.Index(it, name="station")) for it in (["a", "b"], ["a", "c"]))
    with pytest.raises(stratus.InvalidError, match="have different labels"):
        sim.observe({**one, "value": other.value})


def test_columns_are_paired_by_label_with_members_first_or_an_index_of_another_name():
    model = stratus.Model({"t": "f8"}, {"a": "f8", "hx": ("f8", 2)}, {"t": stratus.Sum()})
    model.trigger(lambda obs, state, emit: emit(int(obs.x), t=obs.a + obs.hx[1]))

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.t

    table = {
        "x": pd.Series([0, 1, 2], pd.Index([*"abc"], name="station")),
        "a": pd.Series([3, 2, 1], [*"cba"]),
        "hx": xr.DataArray([[0, 0, 0], [20, 30, 10]], {"station": [*"bca"]}, ("member", "station")),
    }
    got = stratus.reference(model, {"t": np.zeros(3)}, [(1, table)])
    assert got.t.values.tolist() == [11, 22, 33]


def test_a_column_may_have_only_nulls(sim):
    for nulls in [None, None], [pd.NA, 1.0]:
        assert sim.observe(TABLE.assign(ex=nulls)).rows == 2


def test_a_table_counts_once_however_its_numbers_and_dates_are_spelt(sim, tmp_path):
    table = TABLE.assign(station=[72357, 3], seen=pd.Timestamp("2026-05-01T06:00"))
    table.to_csv(tmp_path / "a.csv", index=False)
    ack = sim.observe(table, "a")
    for form in tmp_path / "a.csv", table.assign(value=[Decimal("12.0"), Decimal("40.00")]):
        assert sim.observe(form, "a") == ack


@pytest.fixture
def plain(cluster, name):
    model = stratus.Model({"t": "f4"}, {"n": "i8", "pair": ("f4?", 2)}, diagnostics={"n": "i8"})
    model.trigger(lambda obs, state, emit: emit.diagnostics(n=obs.n))
    model.aggregate(lambda cell, total: None)
    return cluster.simulation(name, model, {"t": [0, 0]})


def test_one_row_with_a_missing_value_does_not_refuse_the_others(plain):
    table = {"x": [0.0, 1.0], "pair": pa.array([[1, 2], None])}
    for column in pd.Series([1, None]), xr.DataArray([2, 99], attrs={"valid_max": 9}):
        assert plain.observe(table | {"n": column}, invalid="drop").rows == 1


def test_a_time_may_count_in_multiples_of_a_unit(plain):
    rows = [{"x": [0.0], "pair": [[1, 2]], "n": np.array([2], it)} for it in ("m8[s]", "m8[30s]")]
    acks = list(map(plain.observe, rows))
    plain.run(1)
    assert [plain.diagnostics(ack.id)["n"][0].as_py() for ack in acks] == [2, 60]


def test_partitions_give_kinds_and_no_table_is_passed_over(sim, tmp_path):
    TABLE.to_parquet(tmp_path, partition_cols=["kind"])
    for path, name in zip(sorted(tmp_path.glob("*/*")), ["a.parquet.gzip", "00_0"], strict=True):
        path.rename(path.with_name(name))
    acks = sim.ingest(tmp_path)
    sim.run(2)
    assert [sim.diagnostics(ack.id)["kind"].to_pylist() for ack in acks] == [[0], [1]]
    (tmp_path / "kind=T").rename(tmp_path / "kind=U")
    with pytest.raises(stratus.InvalidError, match=r"`kind` is 'U'\. The model has T, wind"):
        sim.ingest(tmp_path)
    (tmp_path / "more.csv.zip").touch()
    with pytest.raises(stratus.InvalidError, match="a table in a format that is not read"):
        sim.ingest(tmp_path)


def test_digits_that_may_be_a_date_are_no_seconds(cluster, name, tmp_path):
    model = stratus.Model({"t": "f4"}, {"time": "f8"})
    model.aggregate(lambda cell, total: None)
    pd.DataFrame({"x": [0.0], "time": [20260501]}).to_parquet(tmp_path, partition_cols=["time"])
    with pytest.raises(stratus.InvalidError, match="may be a date or seconds"):
        cluster.simulation(name, model, {"t": [0, 0]}).ingest(tmp_path)


def test_no_row_is_sent_of_a_file_that_has_a_wrong_kind(sim, tmp_path):
    TABLE.assign(kind=["T", "wnid"]).to_csv(tmp_path / "a.csv")
    with pytest.raises(stratus.InvalidError, match="line 3: 'wnid' in column `kind`"):
        sim.ingest(tmp_path, batch_rows=1)
    assert not list(sim.batches())


def test_rows_of_another_kind_keep_their_diagnostics_and_do_not_upset_a_files_parts(sim, tmp_path):
    table = pa.table({axis: [0.0] * 6 for axis in "zyx"} | {"kind": ["T"] * 6})
    values = [1.0, None, 3.0, 4.0, None, 6.0]
    table = table.append_column(pa.field("value", pa.float64(), metadata=SPARSE), [values])
    assert sim.diagnostics(table)["value"].to_pylist() == values
    pq.write_table(table, tmp_path / "gates.parquet")
    acks = sim.ingest(tmp_path, batch_rows=3)
    assert (sum(ack.rows for ack in acks), sim.ingest(tmp_path, batch_rows=3)) == (4, acks)


def test_the_centres_of_the_edge_cells_are_on_the_grid(sim):
    latitude, longitude = (it.ravel() for it in GRID.latitude_longitude())
    table = pd.DataFrame({"latitude": latitude, "longitude": longitude})
    assert sim.observe(table.assign(kind="T", height=0.0, value=1.0)).rows == 25
