"""No change to an opened radar volume turns an empty gate into a measurement."""

import numpy as np
import pyart
import pytest
import xarray as xr
import xradar

import stratus
from client import radar_files as write
from client.radar_files import GRID, ODIM_DBZH, ODIM_VRADH, polar
from stratus import radar

pytestmark = pytest.mark.filterwarnings("ignore")

DBZ, VR = np.random.default_rng(0).choice([0, 0, 1, 100, 110, 150], (2, 36, 40)).astype("u1")
NEXRAD = [("REF", 2125, 250, DBZ), ("VEL", 2125, 250, VR[:, :30])]
ODIM = [[(ODIM_DBZH, DBZ), (ODIM_VRADH, VR)]]


@pytest.fixture(params=["NEXRAD by xradar", "ODIM by xradar", "NEXRAD by open_volume"])
def opened(request, tmp_path):
    """A file, and its tree."""
    if request.param.startswith("ODIM"):
        path, opener = write.odim(tmp_path / "volume", ODIM), xradar.io.open_odim_datatree
    else:
        path, opener = write.nexrad(tmp_path / "volume", NEXRAD), radar.open_volume
        if request.param.endswith("xradar"):
            opener = xradar.io.open_nexradlevel2_datatree
    with opener(str(path)) as tree:
        yield path, tree.load()


@pytest.mark.parametrize(("name", "column"), [("DBZH", "dbz"), ("VRADH", "vr")])
@pytest.mark.parametrize(("rays", "shift"), [(1, 0.3), (3, 50), (36, 2), (36, -20)])
def test_a_change_in_place_reaches_only_the_measurements(opened, name, column, rays, shift):
    path, tree = opened
    expected = polar(path)
    is_measured = expected.ez > 0 if column == "vr" else True
    expected.loc[(expected.bearing < 10 * rays) & is_measured, column] += shift
    tree[f"sweep_0/{name}"].values[:rays] += shift
    np.testing.assert_allclose(polar(tree), expected, atol=1e-4)


@pytest.mark.parametrize("name", ["VRADH", "VRADDH", "unfolded"])
@pytest.mark.parametrize("keeps_encoding", [False, True])
def test_a_computed_moment_has_the_gaps_of_the_measured_one(opened, name, keeps_encoding):
    path, tree = opened
    expected, vr = polar(path), tree["sweep_0/VRADH"]
    new = vr.copy(data=-vr.data) if keeps_encoding else (-vr).drop_attrs().drop_encoding()
    tree[f"sweep_0/{name}"] = new
    np.testing.assert_allclose(polar(tree, velocity=name), expected.assign(vr=-expected.vr))


def test_a_part_of_a_sweep_is_read_without_the_gates_that_the_user_removed(opened):
    path, tree = opened
    sweep = tree["sweep_0"].to_dataset().isel(azimuth=slice(17, 8, -1)).sel(range=slice(5000, None))
    tree["sweep_0"] = sweep.assign(DBZH=sweep.DBZH.where(sweep.DBZH < 40))
    expected = polar(path).query("90 < bearing < 180 and km > 5 and dbz < 40")
    assert len(expected) > 50
    np.testing.assert_allclose(polar(tree).dropna(subset="dbz"), expected)
    velocities = polar(path).query("90 < bearing < 180 and km > 5 and ez > 0 and not dbz < 40")
    np.testing.assert_allclose(polar(tree).query("dbz != dbz"), velocities.assign(dbz=np.nan))


def test_a_tree_that_was_saved_keeps_its_empty_gates(opened, tmp_path):
    path, tree = opened
    tree.to_zarr(tmp_path / "saved.zarr")
    np.testing.assert_allclose(polar(tmp_path / "saved.zarr"), polar(path))
    again = xr.open_datatree(tmp_path / "saved.zarr", engine="zarr").load()
    again["sweep_0/DBZH"].values += 2
    np.testing.assert_array_equal(polar(again).dbz, polar(path).dbz + 2)


def test_a_moment_from_another_file_has_the_gaps_of_that_file(tmp_path):
    expected = polar(write.odim(tmp_path / "both", ODIM))
    tree, other = (
        xradar.io.open_odim_datatree(str(write.odim(tmp_path / it[0]["quantity"], [[it]]))).load()
        for it in ODIM[0]
    )
    vr = other["sweep_0/VRADH"]
    tree["sweep_0/VRADH"] = vr.copy(data=-vr.data)
    np.testing.assert_allclose(polar(tree), expected.assign(vr=-expected.vr))
    tree["sweep_0/VRADH"] = (-vr).drop_encoding()
    with pytest.raises(stratus.InvalidError, match="neither VRADH nor its file"):
        radar.read(tree, GRID)


@pytest.mark.parametrize(("own", "added"), [ODIM[0], ODIM[0][::-1]], ids=["VRADH", "DBZH"])
def test_a_computed_moment_of_another_file_is_refused_while_it_shows_a_code(own, added, tmp_path):
    codes = np.tile(np.array([255] * 5 + [0] * 25 + [*range(100, 110)], "u1"), (36, 1))
    paths = (write.odim(tmp_path / it["quantity"], [[(it, codes)]]) for it, _ in (own, added))
    tree, other = (xradar.io.open_odim_datatree(str(it)).load() for it in paths)
    moment = other[name := f"sweep_0/{added[0]['quantity']}"].drop_encoding()
    tree[name] = moment
    with pytest.raises(stratus.InvalidError, match="Set those to NaN"):
        radar.read(tree, GRID, superob=2000)
    tree[name] = moment.where(codes > 0)
    assert len(polar(tree).dropna()) == 360


@pytest.mark.parametrize("kind", ["uf", "nexradlevel2"])
def test_a_tree_has_its_files_nyquist_velocity_unless_it_states_one(kind, tmp_path):
    if kind == "uf":
        fields = [("DZ", 0, 0, 500, DBZ), ("VR", 0, 0, 500, VR)]
        path = write.uf(tmp_path / "volume", fields, nyquist_m_s=26)
    else:
        path = write.nexrad(tmp_path / "volume", NEXRAD)
    tree = getattr(xradar.io, f"open_{kind}_datatree")(str(path)).load()
    found, expected = (radar.read(it, GRID, superob=2000, whole=True) for it in (tree, path))
    assert {*found.table["nyquist"].to_pylist()} == {26}
    np.testing.assert_allclose(found.table["value"], expected.table["value"], rtol=1e-6)
    tree["sweep_0/nyquist_velocity"] = 52.0
    assert {*radar.read(tree, GRID, superob=2000).table["nyquist"].to_pylist()} == {52}


def test_pyart_unfolds_an_opened_volume(tmp_path):
    wind = np.rint(35 * np.sin(np.radians(np.arange(5, 360, 10))))[:, None]
    folded = np.where(np.arange(40) < 30, 129 + 2 * ((wind + 26) % 52 - 26), 0)
    moments = [("REF", 2125, 250, [126] * 40), ("VEL", 2125, 250, folded)]
    scan = pyart.xradar.Xradar(radar.open_volume(write.nexrad(tmp_path / "volume", moments)))
    nyquist_m_s = float(scan.xradar["sweep_0/nyquist_velocity"][0])
    unfolded = pyart.correct.dealias_region_based(scan, vel_field="VRADH", nyquist_vel=nyquist_m_s)
    scan.add_field("VRADDH", unfolded)
    assert polar(scan.xradar).query("ez > 0").vr.tolist() == np.repeat(wind, 30).tolist()


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"dataset1/how": {"astart": -5.0}}, "rays do not point"),
        ({"dataset1/where": {"startaz": 100.0, "stopaz": 160.0}}, "rays do not point"),
        ({"dataset1/data1/where": {"rstart": 0.1}}, "gates of DBZH do not lie"),
        ({"dataset1/what": ODIM_DBZH, "dataset1/data1/what": {"gain": None}}, "not unpacked"),
    ],
)
def test_a_tree_that_xradar_misread_is_refused(changes, reason, tmp_path):
    path = write.odim(tmp_path / "scan.h5", [ODIM[0][:1]], changes)
    with pytest.raises(stratus.InvalidError, match=f"{reason}.*open_volume"):
        radar.read(xradar.io.open_odim_datatree(str(path)), GRID)


def test_a_tree_whose_moments_had_different_gates_is_refused(tmp_path):
    path = write.nexrad(tmp_path / "volume", [("REF", 2125, 1000, DBZ), NEXRAD[1]])
    with pytest.raises(stratus.InvalidError, match="different gates"):
        radar.read(xradar.io.open_nexradlevel2_datatree(str(path)), GRID)


def test_a_tree_whose_file_is_gone_or_was_replaced_is_refused(tmp_path):
    path = write.odim(tmp_path / "latest.h5", ODIM)
    tree = xradar.io.open_odim_datatree(str(path)).load()
    path.unlink()
    with pytest.raises(stratus.InvalidError, match="cannot be found"):
        radar.read(tree, GRID)
    write.odim(path, ODIM, {"dataset1/what": {"starttime": "120500"}})
    with pytest.raises(stratus.InvalidError, match="its file does not have"):
        radar.read(tree, GRID)


@pytest.mark.parametrize(
    ("engine", "name"),
    [("iris", "IRIS"), ("datamet", "DataMet"), ("hpl", "Halo"), ("metek", "MRR")],
)
def test_a_tree_of_a_format_that_cannot_be_checked_is_refused_by_name(engine, name, tmp_path):
    tree = radar.open_volume(write.odim(tmp_path / "scan.h5", ODIM))
    tree["sweep_0"].encoding = {"engine": engine}
    with pytest.raises(stratus.InvalidError, match=name):
        radar.read(tree, GRID)


@pytest.mark.parametrize("kind", ["odim", "nexradlevel2"])
def test_odim_that_xradar_wrote_keeps_the_gaps_of_its_source(kind, tmp_path):
    path, codes = tmp_path / "volume", np.resize(np.array([126, 0, 1, 0], "u1"), (36, 40))
    if kind == "odim":
        write.odim(path, [[(write.ODIM_DBZH, codes)]])
    else:
        write.nexrad(path, [("REF", 2125, 250, codes), ("VEL", 2125, 250, np.roll(codes, 2))])
    tree = getattr(xradar.io, f"open_{kind}_datatree")(str(path))
    xradar.io.to_odim(tree, tmp_path / "copy", source="NOD:here")
    original, copy = (radar.read(it, GRID) for it in (path, tmp_path / "copy"))
    assert copy.dropped == original.dropped
    assert copy.table.select(["dbz", "vr"]) == original.table.select(["dbz", "vr"])


def test_odim_that_xradar_wrote_with_unpacked_codes_is_refused(tmp_path):
    what = {"quantity": "DBZH", "nodata": np.inf, "undetect": np.inf}
    dbz = np.resize(np.array([30, -327.68, -327.68], "f4"), (36, 40))
    how = {"how": {"_modification_program": "xradar"}}
    with pytest.raises(stratus.InvalidError, match="lost the `undetect` of DBZH"):
        radar.read(write.odim(tmp_path / "volume", [[(what, dbz)]], how), GRID)


def test_odim_that_xradar_wrote_is_refused_if_0_is_its_nodata_and_not_its_lost_code(tmp_path):
    what = ODIM_DBZH | {"gain": 0.4, "nodata": 0.0, "undetect": 1.0}
    codes = np.tile(np.array([*range(100, 115)] + [1] * 5 + [0] * 20, "u1"), (36, 1))
    tree = xradar.io.open_odim_datatree(str(write.odim(tmp_path / "volume", [[(what, codes)]])))
    xradar.io.to_odim(tree, tmp_path / "copy", source="NOD:here")
    with pytest.raises(stratus.InvalidError, match="lost the `undetect` of DBZH"):
        radar.read(tmp_path / "copy", GRID)
    assert len(radar.read(tmp_path / "copy", GRID, undetect=1).table) == 36 * 15


def test_a_blocked_sector_that_the_user_has_filled_stays_filled(tmp_path):
    codes = np.tile(np.array([*range(100, 130)] + [0] * 10, "u1"), (36, 1))
    path = write.odim(tmp_path / "whole", [[(ODIM_DBZH, codes)]])
    codes[10:13, :30] = 255
    tree = xradar.io.open_odim_datatree(str(write.odim(tmp_path / "gap", [[(ODIM_DBZH, codes)]])))
    blocked = tree["sweep_0/DBZH"]
    tree["sweep_0/DBZH"] = blocked.copy(data=blocked.interpolate_na("azimuth").data)
    np.testing.assert_allclose(polar(tree), polar(path))
    tree["sweep_0/DBZH"] = blocked.copy(data=blocked.fillna(95.5).data)
    with pytest.raises(stratus.InvalidError, match="may be a code"):
        radar.read(tree, GRID)
