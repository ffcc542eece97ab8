"""IODA files and DART's observation sequences are read and written as their own tools expect."""

import struct

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from pydartdiags.obs_sequence.obs_sequence import ObsSequence

import stratus
from stratus import observations
from stratus.observations import read, write

#: Three observations, of which the second has been deleted.
SEQUENCE = """ obs_sequence
obs_kind_definitions
 2
 1 RADIOSONDE_U_WIND_COMPONENT
 36 DOPPLER_RADIAL_VELOCITY
 num_copies: 1 num_qc: 1
 num_obs: 3 max_num_obs: 3
NCEP BUFR observation
NCEP QC index
 first: 1 last: 3
""" + "".join(
    f" OBS {number}\n 1.5D0\n 2.0\n {links} -1\nobdef\nloc3d\n 4.5 0.5 {level}\nkind\n {kind}\n"
    " 3600 134775\n 4.0\n"
    for number, links, level, kind in [
        (1, "-1 3", "85000.0 2", "1\nexternal_FO 3 1\n 2*1.0\n 3.0"),
        (2, "1 3", "0 -2", "1"),
        (
            3,
            "1 -1",
            "900.0 3",
            "36\nplatform\nloc3d\n 4.5 0.25 300 3\ndir3d\n 0.5 0.75 0.25\n 26\n 1",
        ),
    ]
)


def in_binary(order, real):
    def numbers(codes, *values):
        return struct.pack(order + codes.replace("d", real), *values)

    records = [b"obs_sequence", b"obs_type_definitions", numbers("i", 2)]
    records += [
        numbers("i", 1) + b"RADIOSONDE_U_WIND_COMPONENT",
        numbers("i", 36) + b"DOPPLER_RADIAL_VELOCITY ",
    ]
    records += [
        numbers("4i", 1, 1, 2, 2),
        b"observation".ljust(64),
        b"QC".ljust(64),
        numbers("2i", 1, 2),
    ]
    external = [numbers("i", 1), numbers("2i", 3, -123), numbers("3d", 1, 1, 3)]
    radar = [
        numbers("i", 36),
        numbers("3di", 4.5, 0.25, 300, 3),
        numbers("3d", 0.5, 0.75, 0.25),
        numbers("d", 26),
        numbers("i", 1),
    ]
    for links, level, own in ((-1, 2), (85000, 2), external), ((1, -1), (900, 3), radar):
        records += [
            numbers("d", 1.5),
            numbers("d", 2),
            numbers("3i", *links, -1),
            numbers("3di", 4.5, 0.5, *level),
        ]
        records += [*own, numbers("2i", 3600, 134775), numbers("d", 4)]
    return b"".join(numbers("i", len(it)) + it + numbers("i", len(it)) for it in records)


@pytest.fixture
def table(tmp_path):
    (tmp_path / "obs_seq.out").write_text(SEQUENCE)
    return read(tmp_path / "obs_seq.out")


def test_a_sequence_gives_its_places_beams_and_outside_operators(table):
    assert table.kind.tolist() == ["RADIOSONDE_U_WIND_COMPONENT", "DOPPLER_RADIAL_VELOCITY"]
    assert (table.time == "1970-01-02T01:00").all()
    wanted = {
        "longitude": np.degrees(4.5) - 360,
        "latitude": np.degrees(0.5),
        "value": 1.5,
        "variance": 4,
        "qc": 2,
    }
    wanted |= {"height": [np.nan, 900], "pressure": [85000, np.nan], "nyquist": [np.nan, 26]}
    wanted |= {
        "east": [1, 0.5],
        "north": [0, 0.75],
        "up": [0, 0.25],
        "hx": [[1, 1, 3], [np.nan] * 3],
    }
    for name, values in wanted.items():
        np.testing.assert_allclose(table[name].tolist(), values)


@pytest.mark.parametrize(("order", "real"), ["<d", ">d", "<f"])
def test_a_binary_sequence_equals_its_text(table, tmp_path, order, real):
    (tmp_path / "binary").write_bytes(in_binary(order, real))
    pd.testing.assert_frame_equal(read(tmp_path / "binary"), table)


@pytest.mark.parametrize("name", ["COPY.NC", "obs_seq.copy"])
def test_a_table_is_read_as_it_was_written(table, tmp_path, name):
    write(table, tmp_path / name)
    pd.testing.assert_frame_equal(read(tmp_path / name), table, check_like=True, check_dtype=False)
    write(table[:0], tmp_path / name)
    assert read(tmp_path / name).empty


def test_ioda_keeps_each_members_departures(table, tmp_path):
    sides = {"background": [[1, 2]] * 2, "analysis": [[3, 4]] * 2}
    write(table.assign(omb=0.5, oma=0.25, **sides), tmp_path / "final.nc")
    for name, values in sides.items():
        np.testing.assert_array_equal(read(tmp_path / "final.nc")[name].tolist(), values)


def test_darts_diagnostics_read_a_final_sequence(table, tmp_path):
    sides = {
        "background": [[1, 2]] * 2,
        "analysis": [[3, 4]] * 2,
        "background_spread": 2,
        "analysis_spread": 1,
    }
    write(table.assign(omb=0.5, oma=0.25, status=[0, 7], **sides), tmp_path / "obs_seq.final")
    found = ObsSequence(tmp_path / "obs_seq.final").df
    wanted = {
        "type": table.kind[1],
        "observation": 1.5,
        "obs_err_var": 4,
        "vertical": 900,
        "time": table.time[1],
    }
    wanted |= {
        "prior_ensemble_mean": 1,
        "posterior_ensemble_mean": 1.25,
        "prior_ensemble_spread": 2,
    }
    wanted |= {"posterior_ensemble_member_2": 4, "DART_quality_control": 7}
    assert found.loc[1, list(wanted)].to_dict() == wanted


def test_ioda_gives_a_row_for_each_value(tmp_path):
    variables = {
        "MetaData/latitude": ([35, 36], None),
        "MetaData/longitude": ([262, 263], None),
        "MetaData/pressure": ([850, 500], "hPa"),
        "MetaData/dateTime": ([0, 60], "seconds since 2026-05-20T20:00:00Z"),
        "ObsValue/airTemperature": ([290, -3.3687953e38], "K"),
        "ObsValue/windNorthward": ([3, 4], "m s-1"),
        "ObsError/windNorthward": ([2, 3], "m s-1"),
    }
    with netCDF4.Dataset(tmp_path / "sondes.nc4", "w") as file:
        file.createDimension("Location", 2)
        for name, (values, units) in variables.items():
            file.createVariable(name, "f4", ("Location",))[:] = values
            file[name].setncatts({"units": units} if units else {})
    table = read(tmp_path / "sondes.nc4")
    assert table.kind.tolist() == ["airTemperature", "windNorthward", "windNorthward"]
    assert str(table.time[2]) == "2026-05-20 20:01:00"
    wanted = [[290, 3, 4], [np.nan, 4, 9], [85000, 85000, 50000], [np.nan, 1, 1]]
    np.testing.assert_allclose(table[["value", "variance", "pressure", "north"]].T, wanted)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (SEQUENCE[:-20].encode(), "observation 3 is damaged or cut short"),
        (SEQUENCE.partition(" OBS 3")[0].encode(), "it has 2 observations, but its header says 3"),
        (SEQUENCE.replace("85000.0", "*****").encode(), "observation 1 is damaged"),
        (SEQUENCE.replace("loc3d", "loc1d").encode(), "its locations are not longitudes"),
        (in_binary("<", "d")[:-9], "observation 2 is damaged or cut short"),
        (b"kind,value\n", "it is neither IODA nor an observation sequence"),
    ],
)
def test_a_damaged_file_is_named(tmp_path, content, message):
    (tmp_path / "bad").write_bytes(content)
    with pytest.raises(stratus.InvalidError, match=f"Cannot read .*bad: {message}"):
        read(tmp_path / "bad")


def ioda(path, variables, options=None, **attributes):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("Location", 2)
        file.createDimension("Level", 2)
        place = {"MetaData/latitude": [35.5, 35], "MetaData/longitude": [-97, -96.5]}
        for name, values in (place | variables).items():
            file.createVariable(name, "f4", ("Location", "Level")[: np.ndim(values)])[:] = values
            file[name].setncatts(attributes)
    return read(path, **options or {})


def test_ioda_gives_profiles_their_levels_and_applies_no_valid_range(tmp_path):
    levels = np.array([[100, 200], [300, 400]])
    variables = {"MetaData/height": levels, "ObsValue/pressure": 1000 - levels}
    variables |= {"ObsValue/t": levels, "DerivedObsValue/t": -levels, "QualityMarker/t": levels}
    table = ioda(tmp_path / "a.nc", variables, valid_range=np.float32([0, 150]))
    found = table[table.kind == "t"][["height", "pressure", "value", "qc"]].values.tolist()
    assert found == [[it, 1000 - it, -it, it] for it in (100, 200, 300, 400)]


@pytest.mark.parametrize("azimuths", [(0, 90), (90, 0), (180, 270)])
def test_a_beam_points_away_from_its_radar_however_its_azimuth_counts(tmp_path, azimuths):
    beams = {"stationLatitude": [35, 35], "stationLongitude": [263, 263], "sinTilt": [0, 0]}
    beams |= {f"{it.__name__}AzimuthCosTilt": it(np.radians(azimuths)) for it in (np.sin, np.cos)}
    variables = {f"MetaData/{k}": v for k, v in beams.items()} | {"ObsValue/radialVelocity": [1, 2]}
    if 180 in azimuths:
        with pytest.raises(stratus.InvalidError, match="do not point away"):
            ioda(tmp_path / "a.nc", variables)
    else:
        table = ioda(tmp_path / "a.nc", variables)
        np.testing.assert_allclose(table[["north", "east"]], np.eye(2), atol=1e-6)


def test_a_sequence_keeps_pressures_and_has_a_beam_only_where_dart_reads_one(table, tmp_path):
    kinds = ["U_WIND_10M", "RADAR_REFLECTIVITY", "radialVelocity", "DOPPLER_RADIAL_VELOCITY"]
    write(table.iloc[[0, 1, 1, 1]].assign(kind=kinds, height=1500, up=0), tmp_path / "out")
    wanted = [[85000, np.nan, np.nan, np.nan], [1, np.nan, 0.5, 0.5]]
    np.testing.assert_array_equal(read(tmp_path / "out")[["pressure", "east"]].T, wanted)
    assert (tmp_path / "out").read_text().count("platform") == 2


def test_a_sequence_is_not_written_without_the_metadata_that_it_had(tmp_path):
    unknown = in_binary("<", "d").replace(struct.pack("<i", -123), bytes(4))
    (tmp_path / "binary").write_bytes(unknown)
    with pytest.raises(stratus.InvalidError, match="DART needs the metadata"):
        write(read(tmp_path / "binary"), tmp_path / "text")


def test_a_failed_write_leaves_the_old_file(table, tmp_path):
    with pytest.raises(stratus.InvalidError, match="'two words' is not a word"):
        write(table.assign(kind="two words"), tmp_path / "obs_seq.out")
    assert [path.read_text() for path in tmp_path.iterdir()] == [SEQUENCE]


PLAIN = {"kind": ["windEastward"] * 2, "latitude": 35.0, "longitude": -97.0, "value": 1.0}
PLAIN |= {"variance": 1.0, "time": "2026-05-01"}


@pytest.mark.parametrize(
    ("name", "column", "stored", "wanted"),
    [
        ("height", xr.DataArray([3, 4], attrs={"units": "km"}), "height", [3000, 4000]),
        ("pressure", xr.DataArray([3, 4], attrs={"scale_factor": 10}), "pressure", [30, 40]),
        ("time", [1_780_000_000, 7], "dateTime", [1_780_000_000, 7]),
        ("sent", np.array([0, 10**9], "M8[ns]"), "sent", [f"1970-01-01 00:00:0{s}" for s in "01"]),
        ("received", [1.78e9 + 0.5, 7], "received", [1.78e9 + 0.5, 7]),
        ("QC", ["good", "bad"], "QC", ["good", "bad"]),
        ("depth", pd.array([None, None], "Float64"), "depth", [None, None]),
        ("station", [72357001, np.nan], "station", [72357001, None]),
    ],
)
def test_a_written_file_has_what_the_columns_mean(tmp_path, name, column, stored, wanted):
    observations.write(PLAIN | {name: column}, tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file[f"MetaData/{stored}"][:].tolist() == wanted


def test_a_series_of_some_rows_is_written_in_those_rows(tmp_path):
    observations.write({**pd.DataFrame(PLAIN), "qc": pd.Series([4], [1])}, tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["PreQC/windEastward"][:].tolist() == [None, 4]


def test_series_with_other_row_numbers_are_paired_by_position(tmp_path):
    table = {**pd.DataFrame(PLAIN, [1, 2]), "value": pd.Series([7.0, 8])}
    observations.write(table, tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["ObsValue/windEastward"][:].tolist() == [7, 8]


@pytest.mark.parametrize("is_dataset", [False, True])
def test_the_index_of_a_profile_gives_its_heights(tmp_path, is_dataset):
    table = pd.DataFrame(PLAIN, pd.Index([3000, 4000], name="height"))
    if is_dataset:
        heights = ("height", [3, 4], {"units": "km"})
        table = table.to_xarray().assign(height=heights, frequency=("channel", [1, 2, 3]))
    observations.write(table, tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["MetaData/height"][:].tolist() == [3000, 4000]


def test_masks_and_capitals_mean_what_they_do_in_a_batch(tmp_path):
    write(PLAIN | {"hx": np.ma.masked_equal([[1, -9], [2, 3]], -9), "QC": [9, 0]}, tmp_path / "out")
    found = read(tmp_path / "out")
    np.testing.assert_array_equal([*found.hx, found.qc], [[1, np.nan], [2, 3], [9, 0]])


def test_the_order_of_day_and_month_is_not_guessed(tmp_path):
    with pytest.raises(stratus.InvalidError, match="01/05/2026 is not ISO8601"):
        observations.write(PLAIN | {"time": "01/05/2026"}, tmp_path / "out.nc")


def test_the_winds_of_a_sonde_that_has_drifted_are_no_beams(tmp_path):
    launched = {"stationLatitude": 35.2, "stationLongitude": -96.8}
    along = {"east": 1.0, "north": 0.0, "up": 0.0}
    observations.write(PLAIN | launched | along, tmp_path / "out.nc")
    assert observations.read(tmp_path / "out.nc").east.tolist() == [1, 1]


def test_jedis_missing_integer_needs_no_fill_value(tmp_path):
    ioda(path := tmp_path / "a.nc", {"ObsValue/t": [1, 2], "QualityMarker/t": [9, 9]})
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("PreQC/t", "i4", "Location")[:] = [-2147483643, 0]
    assert read(path).qc.tolist() == [9, 0]


def ioda_with_units(path, metadata, **attributes):
    """`metadata` has each variable's values and units."""
    variables = {f"MetaData/{k}": v for k, (v, _) in metadata.items()} | {"ObsValue/t": [1, 2]}
    ioda(path, variables, options := {"azimuths": "north"})
    with netCDF4.Dataset(path, "a") as file:
        file.setncatts(attributes)
        for name, (_, units) in metadata.items():
            file[f"MetaData/{name}"].setncatts({"units": units} if units else {})
    return read(path, **options)


@pytest.mark.parametrize("units", ["radians", "degrees_north", "Degrees North", "1", None])
def test_iodas_angles_are_read_in_degrees(tmp_path, units):
    angles = {"latitude": 35, "longitude": -97, "beamAzimuthAngle": 90, "beamTiltAngle": 30}
    stored = np.radians if units == "radians" else np.array
    table = ioda_with_units(
        tmp_path / "a.nc", {name: (stored([it, it]), units) for name, it in angles.items()}
    )
    found = table[["latitude", "longitude", "north", "up"]]
    np.testing.assert_allclose(found, [[35, -97, 0, 0.5]] * 2, atol=1e-5)


@pytest.mark.parametrize("offsets", [([-1.5, 2], None), ([-1.5, 2], "hours"), ([-90, 120], "min")])
def test_a_bare_time_of_ioda_counts_from_the_files_date_or_is_no_date(tmp_path, offsets):
    table = ioda_with_units(tmp_path / "a.nc", {"time": offsets}, date_time=2018041500)
    assert [*map(str, table.time)] == ["2018-04-14 22:30:00", "2018-04-15 02:00:00"]
    table = ioda_with_units(tmp_path / "a.nc", {"time": offsets})
    assert table.time_offset.tolist() == offsets[0]
    with pytest.raises(stratus.InvalidError, match="no column `time`"):
        write(table, tmp_path / "out")
    dates = [0, 0], "seconds since 2026-05-01"
    table = ioda_with_units(tmp_path / "a.nc", {"time": offsets, "dateTime": dates}, date_time="?")
    assert (table.time == "2026-05-01").all()
    assert "time_offset" not in table


def test_a_dataset_of_two_dimensions_is_written_with_a_row_for_each_value(tmp_path):
    table = xr.Dataset(PLAIN | {"kind": "t", "value": (("scan", "pixel"), [[1.0, 2], [3, 4]])})
    write(table.assign(latitude=("scan", [35, 36])), tmp_path / "out.nc")
    found = read(tmp_path / "out.nc")
    assert (found.value.tolist(), found.latitude.tolist()) == ([1, 2, 3, 4], [35, 35, 36, 36])


def test_columns_of_different_lengths_are_refused(tmp_path):
    with pytest.raises(stratus.InvalidError, match="do not form a table"):
        write(PLAIN | {"value": [1, 2, 3]}, tmp_path / "out.nc")


def test_no_flag_or_height_is_dropped_for_its_letter_case(tmp_path):
    observations.write(PLAIN | {"QC": [True, False]}, path := tmp_path / "obs_seq.out")
    assert observations.read(path)["qc"].tolist() == [1, 0]
    level = {name: it for name, it in PLAIN.items() if name not in ("height", "pressure")}
    with pytest.raises(stratus.InvalidError, match="'Height' 'height', in m"):
        observations.write(level | {"Height": [3.0, 4]}, path)


@pytest.mark.parametrize("date", [20180415, "201804150000", 2018041500.0, "2018-04-15T00:00Z"])
def test_iodas_date_is_read_by_its_number_of_digits(tmp_path, date):
    offsets = {"time": ([-1.5, 2], "hours from analysis time")}
    table = ioda_with_units(tmp_path / "a.nc", offsets, date_time=date)
    assert [*map(str, table.time)] == ["2018-04-14 22:30:00", "2018-04-15 02:00:00"]
    with pytest.raises(stratus.InvalidError, match="not of the form YYYYMMDDHH"):
        ioda_with_units(tmp_path / "a.nc", offsets, date_time=201804150)


def test_azimuths_that_no_radars_place_explains_are_refused_until_they_are_stated(tmp_path):
    beams = {"MetaData/beamAzimuthAngle": [90, 0], "MetaData/beamTiltAngle": [0, 0]}
    with pytest.raises(stratus.InvalidError, match="where its azimuths count from"):
        ioda(path := tmp_path / "a.nc", beams | {"ObsValue/radialVelocity": [1, 2]})
    table = read(path, azimuths="east")
    np.testing.assert_allclose(table[["north", "east"]], np.eye(2), atol=1e-6)
    table = table.drop(columns=["beamAzimuthAngle", "beamTiltAngle"]).assign(time=0, variance=1)
    write(table, path)
    np.testing.assert_allclose(read(path)[["north", "east"]], np.eye(2), atol=1e-6)


@pytest.mark.parametrize(
    ("units", "factor", "offset"),
    [
        ("degC", 1, 273.15),
        ("C", 1, 273.15),
        ("hPa", 100, 0),
        ("g/kg", 0.001, 0),
        ("km/h", 1 / 3.6, 0),
    ],
)
def test_values_in_other_units_are_refused_until_the_user_chooses(tmp_path, units, factor, offset):
    groups = dict.fromkeys(["ObsValue/t", "ObsError/t", "hofx0_1/t"], (1, 2))
    with pytest.raises(stratus.InvalidError, match=f"ObsValue/t is in {units}"):
        ioda(path := tmp_path / "a.nc", groups, units=units)
    assert read(path, units="file").value.tolist() == [1, 2]
    row = read(path, units="SI").iloc[1]
    wanted = [2 * factor + offset, 2 * factor + offset, (2 * factor) ** 2]
    assert [row.value, row.hx[0], row.variance] == pytest.approx(wanted)


@pytest.mark.parametrize("name", ["a.nc", "obs_seq.out"])
def test_folded_velocities_in_a_file_of_observations_are_refused(tmp_path, name):
    azimuth = np.radians(np.arange(0.5, 360))
    place = {"latitude": 35 + np.cos(azimuth) / 9, "longitude": -97 + np.sin(azimuth) / 9}
    place |= {"height": 500.0, "radar_latitude": 35, "radar_longitude": -97, "radar_altitude": 0}
    rows = place | {"east": np.sin(azimuth), "north": np.cos(azimuth), "up": 0.0, "nyquist": 16.0}
    rows |= {"kind": "DOPPLER_RADIAL_VELOCITY", "time": 0, "variance": 4.0}
    write(rows | {"value": (true := 25 * np.sin(azimuth))}, path := tmp_path / name)
    assert len(read(path)) == 360
    write(rows | {"value": (true + 16) % 32 - 16}, path)
    with pytest.raises(stratus.InvalidError, match="folded at 16 m/s"):
        read(path)
    assert len(read(path, folded="keep")) == 360
    write(rows | {"value": np.where(np.arange(360) == 90, true, (true + 16) % 32 - 16)}, path)
    with pytest.raises(stratus.InvalidError, match="folded at 16 m/s"):
        read(path)
    # The wind turns round within 15 degrees, but passes through all speeds between.
    write(rows | {"value": 15 * np.sin(12 * azimuth)}, path)
    assert len(read(path)) == 360


@pytest.mark.parametrize("follows_gsi", [False, True])
def test_beams_that_meet_at_one_radar_show_where_their_azimuths_count_from(tmp_path, follows_gsi):
    azimuth = np.radians(np.arange(10.0, 130, 4))
    beams = {"east": np.sin(azimuth), "north": np.cos(azimuth)}
    rows = {"latitude": 35 + beams["north"] / 2, "longitude": 179.9 + beams["east"] * 0.61}
    rows |= dict(zip(["north", "east"] if follows_gsi else beams, beams.values(), strict=True))
    rows |= {"kind": "radialVelocity", "time": 0, "value": 1, "variance": 1, "up": 0.0}
    write(rows, path := tmp_path / "a.nc")
    with netCDF4.Dataset(path, "a") as file:
        file.delncattr("stratus_azimuths")
    np.testing.assert_allclose(read(path).east, beams["east"], atol=1e-6)


@pytest.mark.parametrize("choice", ["SI", "file"])
def test_errors_and_predictions_get_the_units_of_their_values(tmp_path, choice):
    rows = {"kind": ["pressure_at_station"], "time": 0, "latitude": 35, "longitude": -97}
    write(rows | {"value": 97_000, "variance": 1.44, "hx": [[971.0]]}, path := tmp_path / "a.nc")

    def read_with(**units):
        with netCDF4.Dataset(path, "a") as file:
            for group, own in units.items():
                file[f"{group}/pressure_at_station"].units = own
        return read(path, units=choice)

    found = read_with(ObsValue="Pa", ObsError="hPa", hofx0_1="hPa")
    np.testing.assert_allclose([found.variance[0], found.hx[0][0]], [14_400, 97_100], rtol=1e-6)
    with pytest.raises(stratus.InvalidError, match="ObsError/pressure_at_station is in K"):
        read_with(ObsError="K")
