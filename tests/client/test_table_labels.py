"""A table's label of a place, a time or units is obeyed, or causes a refusal that names it."""

from unittest import mock

import h5py
import netCDF4
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr

import stratus
from stratus.client import batches, kinds
from stratus.model.rows import packed

GRID = stratus.Grid.geographic([30, 31, 32], [0, 1, 2], levels=[0, 1000, 2000])
FIELDS = {"z": "f4", "y": "f4", "x": "f4", "t": "f8"}
PLACE = {"latitude": [31.0], "longitude": [2.0], "height": [1000.0], "t": [7.0]}


def rows(table, grid=GRID, fields=FIELDS, names=(), units=None):
    """The batch that a simulation makes of a table, if its field `t` has these units."""
    schema = [{"name": k, "dtype": v, "may_be_missing": False} for k, v in fields.items()]
    table = kinds.adapted(table, names, schema, grid, {"t": {"units": units}})
    return batches.first_rows(batches.encode(table, fields, grid), 99).to_pydict()


@pytest.fixture(params=["xarray", "netCDF4", "h5py", "Zarr", "Arrow", "Parquet"])
def labelled(request, tmp_path):
    """Makes a table of one row, in which a column has this value and these labels."""

    def make(name, value, **labels):
        dataset = xr.Dataset({key: ("row", it) for key, it in PLACE.items()})
        dataset[name] = "row", [value], labels
        if request.param == "xarray":
            return dataset
        path = tmp_path / f"{len([*tmp_path.iterdir()])}.{request.param.lower()}"
        if request.param in ("Arrow", "Parquet"):
            schema = [pa.field(k, pa.float64(), metadata=v.attrs) for k, v in dataset.items()]
            pq.write_table(table := pa.table(PLACE | {name: [value]}, pa.schema(schema)), path)
            return table if request.param == "Arrow" else path
        if request.param == "Zarr":
            dataset.to_zarr(path, consolidated=False)
            return dict(zarr.open_group(path).arrays())
        dataset.to_netcdf(path)
        file = (h5py.File if request.param == "h5py" else netCDF4.Dataset)(path)
        request.addfinalizer(file.close)
        return {key: file[key] for key in PLACE}

    return make


def test_a_column_has_the_units_of_its_field_or_is_refused(labelled):
    assert rows(labelled("t", 7.0, units="kelvin"), units="K")["t"] == [7]
    for units in "degC", "C", "Deg C", "Cel", "m s-1":
        with pytest.raises(stratus.InvalidError, match=f"`t` is in {units}, but the state's"):
            rows(labelled("t", 7.0, units=units), units="K")


def test_a_height_is_converted_unless_it_is_no_altitude(labelled):
    assert rows(labelled("height", 2.0, units="km"))["z"] == [2]
    with pytest.raises(stratus.InvalidError, match="is a depth"):
        rows(labelled("height", 2.0, positive="down"))
    with pytest.raises(stratus.InvalidError, match="not above sea level"):
        rows(labelled("height", 2.0, standard_name="height"))


def test_a_time_in_units_since_a_date_is_that_date(labelled):
    units = "hours since 2026-05-01"
    assert rows(labelled("t", 6.0, units=units))["t"] == [pd.Timestamp("2026-05-01T06:00")]
    with pytest.raises(stratus.InvalidError, match="360_day"):
        rows(labelled("t", 6.0, units=units, calendar="360_day"))
    exact = 1.7e9 + 0.25
    assert rows(labelled("t", exact, units="seconds since 1970-01-01"))["t"] == [exact]


def test_a_time_in_hours_is_not_taken_for_seconds():
    table = PLACE | {"time": xr.Variable("row", [6.0], {"units": "hours"})}
    with pytest.raises(stratus.InvalidError, match="`time` is in hours"):
        rows(table, fields=FIELDS | {"time": "f8"})


def test_periods_are_not_taken_for_their_numbers(tmp_path):
    cells = {"z": [0], "y": [0], "x": [0], "t": pd.PeriodIndex(["2026-05"], freq="M")}
    pd.DataFrame(cells).to_parquet(path := tmp_path / "months.parquet")
    categories = pa.Table.from_pandas(pd.DataFrame(cells).astype({"t": "category"}))
    for table in path, pq.read_table(path), categories, cells | {"t": pa.array(cells["t"])}:
        with pytest.raises(stratus.InvalidError, match=r"`t` has the type pandas\.period"):
            rows(table)


def test_kinds_may_be_a_dictionary_of_string_views():
    kind = pa.DictionaryArray.from_arrays([0], pa.array(["sonde"], pa.string_view()))
    table = pa.table(PLACE | {"kind": kind})
    assert rows(table, fields=FIELDS | {"kind": "i4"}, names=["radar", "sonde"])["kind"] == [1]


@pytest.mark.parametrize("across", [{"latitude": 31.0, "longitude": 2.0}, {"y": 1, "x": 2}])
def test_row_numbers_named_z_do_not_override_a_level(across, tmp_path):
    levels = {"levels": [1000, 700, 500], "vertical": {"units": "hPa"}}
    grid = stratus.Grid.geographic([30, 31, 32], [0, 1, 2], **levels)
    sounding = xr.Dataset({"t": ("z", [1.0, 2.0])}, across | {"level": ("z", [700.0, 500.0])})
    (frame := sounding.to_dataframe().reset_index()).to_parquet(path := tmp_path / "a.parquet")
    for table in frame, path, sounding.assign_coords(z=[0, 1]):
        with pytest.raises(stratus.InvalidError, match=r"`z` is 0, but \['level'\] give cell 1"):
            rows(table, grid)
    assert rows(frame.assign(z=[1, 2]), grid)["z"] == [1, 2]


STATIONS = xr.Dataset(
    {"t": ("obs", [1.0, 2, 4, 8, 16])},
    {"latitude": ("station", [30.0, 32.0]), "longitude": ("station", [0.0, 2.0]), "height": 0.0},
)
COUNTED = STATIONS.assign(row_size=("station", [2, 3], {"sample_dimension": "obs"}))
INDEXED = STATIONS.assign(index=("obs", [0, 0, 1, 1, 1], {"instance_dimension": "station"}))


@pytest.mark.parametrize(
    "dataset",
    [
        COUNTED,
        COUNTED.pad(obs=(0, 2)),
        INDEXED,
        STATIONS.assign(
            row_size=("profile", [2, 1, 2], {"sample_dimension": "obs"}),
            index=("profile", [0, 1, 1], {"instance_dimension": "station"}),
        ),
        STATIONS.assign_coords(
            latitude=[30.0, 32.0],
            longitude=[0.0, 2.0],
            obs=("obs", [0, 0, 3, 3, 3], {"compress": "latitude longitude"}),
        ),
    ],
    ids=["contiguous", "with room to spare", "indexed", "profiles of stations", "gathered"],
)
def test_each_reading_of_a_ragged_dataset_counts_once_at_its_own_place(dataset):
    cells = [0, 0, 2, 2, 2]
    assert rows(dataset) == {"z": [0] * 5, "y": cells, "x": cells, "t": [1, 2, 4, 8, 16]}


@pytest.mark.parametrize(
    ("dataset", "complaint"),
    [
        (STATIONS, "nothing says which belong together"),
        (COUNTED.isel(obs=slice(4)), "counts 5 readings, but there are 4"),
        (COUNTED.isel(station=0), "gives some values of `t` no place"),
        (INDEXED.isel(station=[0]), "goes up to 1"),
        (INDEXED.isel(station=0), "goes up to 1"),
        (dict(INDEXED.isel(obs=[4, 0]).variables), "plain columns do not follow"),
    ],
)
def test_readings_that_cannot_be_told_to_their_places_are_refused(dataset, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        rows(dataset)


def test_a_wide_tables_names_are_not_listed_again_for_each_column():
    model = stratus.Model({"u": "f4"}, {"t": ("f4", 100)})
    table = pa.table({"x": [0.0]} | {f"t[{n}]": [1.0] for n in range(100)})
    spy = mock.MagicMock(wraps=table, num_rows=1, columns=table.columns)
    spy.__getitem__.side_effect = table.__getitem__
    type(spy).column_names = names = mock.PropertyMock(return_value=table.column_names)
    assert packed(model, stratus.Grid((2,)), 0, spy, "raise")["t"].sum() == 100
    assert names.call_count < 10


@pytest.mark.parametrize("whole", [COUNTED, INDEXED])
@pytest.mark.parametrize("part", [{"obs": [0, 4]}, {"obs": [0, 4], "station": [0]}])
def test_a_part_of_a_ragged_dataset_is_taken_if_each_reading_has_its_place(whole, part):
    own = {"latitude": ("obs", [30.0, 30, 31, 31, 32]), "longitude": ("obs", [1.0] * 5)}
    found = rows(whole.assign_coords(own | {"station": ["a", "b"]}).isel(part))
    assert found == {"z": [0, 0], "y": [0, 2], "x": [1, 1], "t": [1, 16]}


@pytest.mark.parametrize("units", ["m s^{-1}", "-"])
def test_a_column_may_spell_its_units_as_a_state_may(labelled, units):
    assert rows(labelled("t", 7.0, units=units), units="m/s")["t"] == [7]
