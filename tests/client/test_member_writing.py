"""Member files get an analysis rightly or not at all, and must be of one time and place."""

import hashlib

import netCDF4
import numpy as np
import pytest
import xarray as xr

import stratus
from stratus import MemberFiles


@pytest.fixture
def paths(tmp_path):
    return stratus.TwinExperiment(tmp_path, 3, (4, 6, 12)).paths


def state_of(paths, *names, **options):
    model = stratus.Model(dict.fromkeys(names, ("f4?", len(paths))))
    model.aggregate(lambda cell, total: None)
    return stratus.reference(model, paths, until=0, **options)


def stored(paths, name):
    return np.stack([xr.load_dataset(path)[name].values[0] for path in paths])


def edited(paths):
    for path in paths:
        with netCDF4.Dataset(path, "r+") as file:
            yield file


@pytest.mark.parametrize("name", ["T", "U"])
@pytest.mark.parametrize("is_packed", [True, False])
def test_an_analysis_that_a_variable_cannot_hold_changes_no_file(paths, name, is_packed):
    packing = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 20.0, "_FillValue": -32768}
    for path in paths:
        member = xr.load_dataset(path)
        member[name].attrs |= {} if is_packed else {"valid_max": np.float32(300)}
        member.to_netcdf(path, encoding={name: packing} if is_packed else {})
    state, values, before = state_of(paths, name), stored(paths, name), paths[0].read_bytes()
    beyond = state.copy(deep=True)
    beyond[name][1, 1, 1, 2] = 900
    with pytest.raises(stratus.InvalidError, match=f"Member 2.* {name} cannot hold the analysis"):
        MemberFiles(paths).write(beyond)
    assert paths[0].read_bytes() == before
    for _ in range(2):
        MemberFiles(paths).write(state + 1)
        np.testing.assert_allclose(stored(paths, name), values + 1, atol=1e-4)


def test_faces_on_which_the_members_agree_keep_their_bits(paths):
    for number, file in enumerate(edited(paths)):
        file["PH"][0, 1:], file["W"][0, -1], file["U"][:] = number, 0, 5
    MemberFiles(paths).write(state_of(paths, "PH", "W", "U") + 1)
    assert not stored(paths, "PH")[:, 0].any()
    assert not stored(paths, "W")[:, -1].any()
    assert (stored(paths, "PH")[2, 1:] == 3).all()
    assert (stored(paths, "U") == 6).all()


@pytest.mark.parametrize("names", [["T"], ["THM", "QVAPOR"], ["T", "QVAPOR"], ["QVAPOR"]])
@pytest.mark.parametrize("is_moist", [0, 1])
def test_both_of_wrfs_temperatures_get_the_analysis(paths, names, is_moist):
    def thm(t, vapour):
        return (t + 300) * (1 + is_moist * 1.60836 * vapour) - 300

    for file in edited(paths):
        file.USE_THETA_M = is_moist
        values = thm(file["T"][:], file["QVAPOR"][:])
        file.createVariable("THM", "f4", file["T"].dimensions)[:] = values
    before = stored(paths, names[0])
    MemberFiles(paths).write(state_of(paths, *names) * 1.25)
    np.testing.assert_array_equal(stored(paths, names[0]), before * 1.25)
    wanted = thm(stored(paths, "T"), stored(paths, "QVAPOR"))
    np.testing.assert_allclose(stored(paths, "THM"), wanted, atol=2e-4)


@pytest.mark.parametrize("is_read_again", [False, True])
def test_two_passes_give_the_files_of_one_write(paths, is_read_again):
    for file in edited(paths):
        file["U"][0, 0, 0, 0] = np.ma.masked
    state, wanted = state_of(paths, "U"), stored(paths, "U")
    for x in 2, 9, 3:
        state.U[1, 2, x] += 2
        wanted[:, 1, 2, x : x + 2] += 1
        for _ in range(2):
            MemberFiles(paths).write(state)
            np.testing.assert_allclose(stored(paths, "U"), wanted, atol=1e-5)
        state = state_of(paths, "U") if is_read_again else state
    for file in edited(paths):
        file["U"][:] = 7
    assert (state_of(paths, "U").U == 7).all()


def test_an_analysis_that_an_earlier_release_marked_is_not_added_again(paths):
    state, before = state_of(paths, "U") + 1, stored(paths, "U")
    for number, file in enumerate(edited(paths)):
        marked = state.U.values[..., number].tobytes() + before[number].tobytes()
        file["U"].stratus_analysis = hashlib.sha256(marked).hexdigest()[:16]
    MemberFiles(paths).write(state)
    np.testing.assert_array_equal(stored(paths, "U"), before)


def test_files_of_another_place_are_neither_read_nor_written(paths):
    grid, state = MemberFiles(paths).grid, state_of(paths, "T")
    for file in edited(paths):
        file.CEN_LAT = 39.5
    with pytest.raises(stratus.InvalidError, match="elsewhere than the simulation's grid"):
        state_of(paths, "T", grid=grid)
    with pytest.raises(stratus.InvalidError, match="elsewhere than the simulation's grid"):
        MemberFiles(paths).write(state + 1)


def test_a_nest_that_has_moved_in_one_member_is_refused(paths):
    places = MemberFiles(paths).grid.replace(shape=(4, 6, 13), levels=None).latitude_longitude()
    for file, moved in zip(edited(paths), (0, 0, 1), strict=True):
        for name, degrees in zip(("XLAT", "XLONG"), places, strict=True):
            made = file.createVariable(name, "f4", ("south_north", "west_east"))
            made[:] = degrees[:, moved : moved + 12]
    with pytest.raises(stratus.InvalidError, match=r"Member 2.*XLAT and XLONG lie elsewhere"):
        state_of(paths, "T")


def test_times_are_compared_in_files_that_were_cut_from_a_longer_one(paths):
    for path, hour in zip(paths, ("18", "18", "12"), strict=True):
        member = xr.load_dataset(path).isel(Time=0)
        member.assign(Times=np.bytes_(f"2026-05-20_{hour}:00:00")).to_netcdf(path)
    for file in edited(paths):
        file.createDimension("Time", None)
    assert state_of(paths[:2], "T").sizes["member"] == 2
    with pytest.raises(stratus.InvalidError, match="its Times is 2026-05-20_12:00:00"):
        state_of(paths, "T")
