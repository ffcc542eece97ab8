"""A gate is clear only if its format says so, and no code or share is taken for a measurement."""

import gzip
import struct

import h5py
import numpy as np
import pytest

import stratus
from client import radar_files as write
from client.radar_files import GRID, ODIM_DBZH, ODIM_VRADH
from stratus import radar

CONVERTED = {"how": {"_modification_program": "xradar"}}


def codes(near, far, dtype="u1"):
    return np.tile(np.array([near] * 20 + [far] * 20, dtype), (36, 1))


def rows(source, kind, **options):
    table = radar.read(source, GRID, superob=2000, whole=True, **options).table.to_pandas()
    return table[table.kind == kind]


def odim(far, **what):
    return lambda path: write.odim(path, [[(ODIM_DBZH | what, codes(144, far))]])


def nexrad(far):
    return lambda path: write.nexrad(path, [("REF", 250, 500, codes(146, far))])


@pytest.mark.parametrize(
    ("make", "is_clear"),
    [
        (odim(0), True),
        (odim(255), False),
        (odim(0, nodata=0.0), False),
        (odim(0, undetect=1.7e308), True),
        (nexrad(0), True),
        (nexrad(1), False),
        (lambda it: write.iris(it, {2: codes(144, 0)}), True),
        (lambda it: write.iris(it, {2: codes(144, 255)}), False),
        (lambda it: write.iris(it, {2: codes(144, 0)}, dict.fromkeys(range(36), 20)), False),
        (lambda it: write.uf(it, [("DZ", 0, 250, 500, codes(4000, -32768, "i2"))]), False),
        (lambda it: write.cfradial2(it, codes(40, np.nan, "f4")), False),
    ],
)
def test_only_a_measured_gap_is_clear_air(make, is_clear, tmp_path):
    path = make(tmp_path / "volume")
    for source in path, (tree := radar.open_volume(path, whole=True)):
        assert rows(source, "clear_air", clear_air=2000).empty != is_clear
        assert {*rows(source, "reflectivity").value} == {40}
    tree["sweep_0"].coords["no_echo"] = next(iter(tree["sweep_0"].data_vars.values())).isnull()
    assert len(rows(tree, "clear_air", clear_air=2000))


def test_a_box_has_a_top(tmp_path):
    upwards = {"dataset1/where": {"elangle": 90.0}}
    path = write.odim(tmp_path / "volume", [[(ODIM_DBZH, codes(164, 84))]], upwards)
    found = rows(path, "reflectivity")
    assert {*found.value[found.height < 8000]} == {50}
    assert {*found.value[found.height > 12500]} == {10}


def test_shares_of_the_nyquist_velocity_are_scaled_or_refused(tmp_path):
    shares = ODIM_VRADH | {"gain": 1 / 127, "offset": -128 / 127, "nodata": 0.0}
    moments = [[(ODIM_DBZH, codes(144, 0)), (shares, codes(228, 0))]]
    path = write.odim(tmp_path / "volume", moments, {"dataset1/data2/how": {"NI": 12.7}})
    found = rows(path, "radial_velocity")
    np.testing.assert_allclose(found.value, 10)
    assert {*found.nyquist} == {12.7}
    with pytest.raises(stratus.InvalidError, match="shares of the Nyquist velocity"):
        radar.read(write.odim(path, moments), GRID)


def test_no_mean_crosses_a_fold_though_the_file_states_no_nyquist_velocity(tmp_path):
    folded = np.resize(np.array([2, 254], "u1"), (36, 40))
    gamic = write.gamic(tmp_path / "gamic", codes(144, 144), folded)
    plain = write.odim(tmp_path / "odim", [[(ODIM_DBZH, codes(144, 144)), (ODIM_VRADH, folded)]])
    for path, speed in (gamic, 12.6), (plain, 31.5):
        np.testing.assert_allclose(abs(rows(path, "radial_velocity", unfold=False).value), speed)
    assert {*rows(gamic, "radial_velocity", unfold=False).nyquist} == {12.7}
    path = write.rainbow(tmp_path / "rainbow", codes(144, 0))
    path.write_bytes(path.read_bytes().replace(b"<pargroup>", b'<pargroup><dynv max="28"/>'))
    assert {*rows(path, "reflectivity").nyquist} == {28}


@pytest.mark.parametrize("raw", ["VEL", "VRADH"])
def test_an_unfolded_velocity_is_preferred(raw, tmp_path):
    speeds = {raw: -5, "corrected_velocity": 15}
    moments = {k: (("time", "range"), codes(v, v, "f4")) for k, v in speeds.items()}
    write.cfradial1(codes(30, 30, "f4"), **moments).to_netcdf(tmp_path / "volume")
    assert {*rows(tmp_path / "volume", "radial_velocity").value} == {15}


@pytest.mark.parametrize(("dbz", "vr", "name"), [(254, 0, "DBZH"), (0, 254, "VRADH")])
def test_a_code_that_a_converter_has_lost_is_refused(dbz, vr, name, tmp_path):
    lost = {"undetect": 255.0}
    moments = [(ODIM_DBZH | lost, codes(144, dbz)), (ODIM_VRADH | lost, codes(100, vr))]
    moments[0][1][0, 0] = moments[1][1][0, 0] = 0
    with pytest.raises(stratus.InvalidError, match=f"lost the `undetect` of {name}"):
        radar.read(path := write.odim(tmp_path / "volume", [moments], CONVERTED), GRID)
    assert len(radar.read(path, GRID, undetect={name: 254}).table) == 36 * 20


def test_a_lost_code_that_is_a_usual_reflectivity_is_no_measurement(tmp_path):
    """The source's `undetect` was -2000, which xradar has replaced. That number means -20 dBZ."""
    what = ODIM_DBZH | {"gain": 0.01, "offset": 0.0, "nodata": -32768.0, "undetect": 32767.0}
    path = write.odim(tmp_path / "volume", [[(what, codes(4000, -2000, "i2"))]], CONVERTED)
    for read in radar.open_volume, lambda path: radar.read(path, GRID):
        with pytest.raises(stratus.InvalidError, match="lost the `undetect` of DBZH"):
            read(path)
    assert len(radar.read(path, GRID, undetect=-2000).table) == 36 * 20
    assert len(radar.read(path, GRID, undetect=None).table) == 36 * 40


def uf_sweeps(path):
    """The bytes of each of a volume's two sweeps."""
    write.uf(path, [("DZ", 0, 250, 500, codes(4000, 4000, "i2"))])
    first, second = path.read_bytes(), bytearray(path.read_bytes())
    size = len(first) // 36
    for start in range(0, len(second), size):
        struct.pack_into(">h", second, start + 22, 2)
    return first, second


def test_uf_that_stops_in_its_last_sweep_is_read_only_on_request(tmp_path):
    first, second = uf_sweeps(path := tmp_path / "volume")
    size = len(first) // 36
    path.write_bytes(first + second)
    assert len(radar.read(path, GRID, whole=True).table) == 72 * 40
    path.write_bytes(first + second[:-size])
    with pytest.raises(stratus.InvalidError, match="lacks 10 degrees of its last sweep"):
        radar.read(path, GRID)
    assert len(radar.read(path, GRID, partial=True).table) == 71 * 40


def test_uf_that_is_cut_between_two_sweeps_is_refused(tmp_path):
    first, second = uf_sweeps(path := tmp_path / "volume")
    path.write_bytes(first)
    for options, complaint in ({}, "Nothing shows whether"), ({"sweeps": 2}, "1 of its 2 sweeps"):
        with pytest.raises(stratus.InvalidError, match=complaint):
            radar.read(path, GRID, **options)
    assert len(radar.read(path, GRID, partial=True).table) == 36 * 40
    for content, options in (first + second, {"sweeps": 2}), (gzip.compress(first + second), {}):
        path.write_bytes(content)
        assert len(radar.read(path, GRID, **options).table) == 72 * 40


def test_cfradial_that_lacks_rays_that_it_lists_is_refused(tmp_path):
    write.cfradial1(codes(30, 30, "f4")).isel(time=slice(30)).to_netcdf(tmp_path / "volume")
    with pytest.raises(stratus.InvalidError, match="sweep 1 ends at ray 35, of 30 rays"):
        radar.read(tmp_path / "volume", GRID)


def nexrad_cuts(path, cuts):
    one = write.nexrad(path, [("REF", 250, 500, codes(126, 0))]).read_bytes()
    start = 24 + 134 * 2432
    rays = np.tile(np.frombuffer(one[start:], "u1").reshape(36, -1), (len(cuts), 1))
    status, cut = rays[:, 49], rays[:, 50]
    status[36::36], status[35:-1:36], cut[:] = 0, 2, np.repeat(cuts, 36)
    path.write_bytes(one[:start] + rays.tobytes())
    return path


def odim_scans(path, numbers, **how):
    angles = {f"dataset{n}/where": {"elangle": float(n)} for n in range(1, 4)}
    write.odim(path, [[(ODIM_DBZH, codes(144, 0))]] * 3, angles | {"how": how})
    with h5py.File(path, "r+") as file:
        for number in {1, 2, 3}.difference(numbers):
            del file[f"dataset{number}"]
    return path


@pytest.mark.parametrize(
    ("make", "numbers", "lacking"),
    [
        (nexrad_cuts, [1, 3], "its elevation 2"),
        (odim_scans, [1, 3], "its dataset 2"),
        (lambda *given: odim_scans(*given, scan_count=3), [1, 2], "1 of its 3 sweeps"),
    ],
)
def test_a_volume_that_shows_a_missing_sweep_is_refused(make, numbers, lacking, tmp_path):
    assert len(radar.read(make(tmp_path / "whole", [1, 2, 3]), GRID).table) == 3 * 36 * 20
    with pytest.raises(stratus.InvalidError, match=f"lacks {lacking}.*partial=True"):
        radar.read(path := make(tmp_path / "volume", numbers), GRID)
    assert len(radar.read(path, GRID, partial=True).table) == 2 * 36 * 20
