"""Each radar format's codes, packing and geometry give the right value in the right place."""

import gzip
import tarfile

import numpy as np
import psutil
import pyart
import pytest

import stratus
from client import radar_files as write
from client.radar_files import GRID, ODIM_DBZH, ODIM_VRADH, SITE, polar
from stratus import radar

pytestmark = pytest.mark.filterwarnings("ignore")


def echo(value, kind="u1", empty=(0,)):
    """36 rays of 40 gates that hold codes for no data, but for gate 20 of ray 9."""
    codes = np.resize(np.array(empty, kind), (36, 40))
    codes[9, 20] = value
    return codes


def saved(dataset, path, **options):
    dataset.to_netcdf(path, **options)
    return path


WORDS = echo(32768 + 3000, "u2", (0, 65535)), echo(32768 - 500, "u2", (0, 65535))
FURUNO = echo(32768 + 3000, "u2"), echo(32768 - 500, "u2")
FLOATS = echo(30, "f4", (np.nan,)), echo(-5, "f4", (np.nan,))
UF = [(name, 2, -125, 500, echo(it, "i2", (-32768,))) for name, it in (("DZ", 3000), ("VR", -500))]
NEXRAD = [("REF", 2125, 250, echo(126, empty=(0, 1))), ("VEL", 2125, 250, echo(119, empty=(1, 0)))]
ODIM = [(ODIM_DBZH, echo(124, empty=(0, 255))), (ODIM_VRADH, echo(108, empty=(255, 0)))]
#: Files with one echo of 30 dBZ: how to write each, and the echo's velocity, bearing and km.
FILES = {
    "NEXRAD": (lambda path: write.nexrad(path, NEXRAD), -5, 95, 7.125),
    "ODIM": (lambda path: write.odim(path, [ODIM]), -5, 95, 10.25),
    "ODIM by quantity": (lambda path: write.odim(path, [ODIM[:1], ODIM[1:]]), -5, 95, 10.25),
    "IRIS bytes": (lambda path: write.iris(path, {2: echo(124), 3: echo(103)}), -5, 265, 11),
    "IRIS words": (lambda path: write.iris(path, {9: WORDS[0], 10: WORDS[1]}), -5, 265, 11),
    "GAMIC bytes": (lambda path: write.gamic(path, echo(124), echo(78)), -5, 265, 12.25),
    "GAMIC floats": (lambda path: write.gamic(path, *FLOATS), -5, 265, 12.25),
    "Rainbow": (lambda path: write.rainbow(path, echo(124)), 0, 95, 12.25),
    "Furuno SCN": (lambda path: write.furuno(path, *FURUNO, 3), -5, 185, 10.25),
    "Furuno SCNX": (lambda path: write.furuno(path, *FURUNO, 10), -5, 185, 10.25),
    "UF": (lambda path: write.uf(path, UF), -5, 95, 11.875),
    "UF little-endian": (lambda path: write.uf(path, UF, "<", ""), -5, 95, 11.875),
    "CfRadial 1": (lambda path: saved(write.cfradial1(FLOATS[0]), path), 0, 95, 10.25),
    "CfRadial classic": (
        lambda path: saved(write.cfradial1(FLOATS[0]), path, format="NETCDF3_CLASSIC"),
        0,
        95,
        10.25,
    ),
    "CfRadial 2": (lambda path: write.cfradial2(path, FLOATS[0]), 0, 95, 10.25),
}


def only_gate(source, *names):
    (gate,) = polar(source)[list(names)].to_numpy()
    return pytest.approx(gate.tolist(), abs=0.01)


@pytest.mark.parametrize("kind", FILES)
def test_only_the_echo_is_kept_with_its_value_and_place(kind, tmp_path):
    make, *expected = FILES[kind]
    path = make(tmp_path / "volume")
    (tmp_path / "packed").write_bytes(gzip.compress(path.read_bytes()))
    assert radar.read(path, GRID, whole=True, unfold=False).site == pytest.approx(SITE)
    for source in path, tmp_path / "packed", radar.open_volume(path, whole=True):
        assert only_gate(source, "dbz", "vr", "bearing", "km") == [30, *expected]
        assert only_gate(source, "up_km") == [expected[-1] * np.radians(0.5) + 0.007]
    assert not [it for it in psutil.Process().open_files() if str(tmp_path) in it.path]


@pytest.mark.parametrize("kind", FILES)
def test_a_file_that_was_cut_short_is_refused(kind, tmp_path):
    content = FILES[kind][0](tmp_path / "volume").read_bytes()
    for whole in content, gzip.compress(content):
        for share in 0.31, 0.62, 0.97:
            (tmp_path / "cut").write_bytes(whole[: int(share * len(whole))])
            with pytest.raises(stratus.InvalidError, match=r"cut as .* damaged or cut short"):
                radar.read(tmp_path / "cut", GRID)


def test_a_damaged_record_of_nexrad_is_refused(tmp_path):
    content = np.fromfile(pyart.testing.NEXRAD_ARCHIVE_MSG31_COMPRESSED_FILE, "u1")
    content[:-100].tofile(tmp_path / "cut")
    content[50_000] ^= 1
    content.tofile(tmp_path / "flipped")
    for name, cause in ("cut", "record 2 lacks 100 bytes"), ("flipped", "Level II, since it is"):
        with pytest.raises(stratus.InvalidError, match=cause):
            radar.read(tmp_path / name, GRID)


@pytest.mark.parametrize(("first", "lacking"), [(0, "the start"), (12, "ray 13"), (30, "the end")])
def test_nexrad_that_lacks_whole_records_is_read_only_on_request(first, lacking, tmp_path):
    path = write.nexrad(tmp_path / "volume", [("REF", 2125, 250, np.array([126, 0]))])
    content = bytearray(path.read_bytes())
    head = write.nexrad(tmp_path / "head", [], rays=0).stat().st_size
    ray_bytes = (len(content) - head) // 36
    del content[head + first * ray_bytes : head + (first + 6) * ray_bytes]
    path.write_bytes(content)
    for read in radar.open_volume, lambda path: radar.read(path, GRID):
        with pytest.raises(stratus.InvalidError, match=f"lacks {lacking} .*partial=True"):
            read(path)
    assert len(radar.read(path, GRID, partial=True).table) == 30
    assert len(radar.read(radar.open_volume(path, partial=True), GRID).table) == 30


def test_iris_that_ends_between_two_sweeps_is_refused(tmp_path):
    path = write.iris(tmp_path / "raw", {2: echo(124)}, sweeps=2)
    assert len(polar(path)) == 2
    path.write_bytes(path.read_bytes()[:-6144])
    with pytest.raises(stratus.InvalidError, match="18,432 of its 24,576 bytes"):
        radar.read(path, GRID)


@pytest.mark.parametrize(
    ("path", "names", "first_gates_m"),
    [
        (pyart.testing.SIGMET_PPI_FILE, {"DBZH": "reflectivity"}, [0, 60]),
        (pyart.testing.SIGMET_RHI_FILE, {"DBZH": "reflectivity"}, [0, 75]),
        (pyart.testing.UF_FILE, {"DBZH": "corrected_reflectivity", "VRADH": "velocity"}, [30, 90]),
    ],
    ids=["IRIS", "IRIS RHI", "UF"],
)
def test_real_files_have_the_values_that_pyart_reads(path, names, first_gates_m):
    theirs, ours = pyart.io.read(path), radar.open_volume(path, whole=True)["sweep_0"]
    order = np.argsort(getattr(theirs, ours["DBZH"].dims[0])["data"], kind="stable")
    for name, field in names.items():
        expected = np.ma.filled(theirs.fields[field]["data"], np.nan)[order]
        np.testing.assert_allclose(ours[name], expected, atol=1e-4)
    np.testing.assert_allclose(ours["azimuth"], theirs.azimuth["data"][order], atol=1e-3)
    # Py-ART estimates the length of IRIS's gates, though the header states it.
    assert ours["range"].values[:2].tolist() == first_gates_m


def test_uf_from_pyart_keeps_its_ranges(tmp_path):
    scan = pyart.io.read(pyart.testing.UF_FILE)
    scan.range["meters_to_center_of_first_gate"] = 2125
    pyart.io.write_uf(str(tmp_path / "scan"), scan)
    assert radar.open_volume(tmp_path / "scan", whole=True)["sweep_0/range"][0] == 2125


def test_a_missing_iris_velocity_is_not_a_calm(tmp_path):
    path = write.iris(tmp_path / "raw", {2: echo(124, empty=(124,)), 3: echo(255)}, {0: 0, 1: 10})
    gates = radar.read(path, GRID, unfold=False)
    assert len(gates.table) == gates.without_velocity + 1 == 34 * 40 + 10
    assert polar(path).vr.max() == pytest.approx(25.4)


@pytest.mark.parametrize("kind", ["NEXRAD", "UF", "ODIM"])
def test_moments_with_different_gates_keep_their_own_ranges(kind, tmp_path):
    """Reflectivity is the distance in whole km. The wind turns at 10 km, and ends at 15."""
    dbz, vr = np.tile(np.arange(30), (36, 1)), np.tile([10] * 40 + [-10] * 20, (36, 1))
    path = tmp_path / "volume"
    if kind == "NEXRAD":
        write.nexrad(path, [("REF", 500, 1000, 66 + 2 * dbz), ("VEL", 125, 250, 129 + 2 * vr)])
    elif kind == "UF":
        write.uf(path, [("DZ", 0, 500, 1000, 100 * dbz), ("VR", 0, 125, 250, 100 * vr)])
    else:
        gates = {"dataset1/where": {"rscale": 1000.0}, "dataset2/where": {"rscale": 250.0}}
        write.odim(path, [[(ODIM_DBZH, 64 + 2 * dbz)], [(ODIM_VRADH, 128 + 4 * vr)]], gates)
    found = polar(path)
    assert len(found) == 36 * 120
    assert (found.dbz == np.floor(found.km)).all()
    assert (found.vr == np.select([found.km < 10, found.km < 15], [10, -10])).all()


EDGES = (10.0 * np.arange(37) + 268) % 360
PAIRS = ",".join(f"{start}:{(start + 10) % 360}" for start in EDGES[:-1])


@pytest.mark.parametrize(
    ("changes", "bearing", "km"),
    [
        ({"dataset1/how": {"astart": -5.0}}, 90, 10.25),
        ({"how": {"astart": -5.0}}, 90, 10.25),
        ({"dataset1/where": {"startaz": 350.0, "stopaz": 62.0}}, 9, 10.25),
        ({"dataset1/where": {"startaz": 120.0, "stopaz": 119.0}}, 95, 10.25),
        ({"dataset1/how": {"startazA": EDGES[:-1], "stopazA": EDGES[1:]}}, 3, 10.25),
        ({"dataset1/how": {"startazA": EDGES[1:], "stopazA": EDGES[:-1]}}, 3, 10.25),
        ({"dataset1/data1/how": {"startazA": EDGES[:-1]}}, 3, 10.25),
        ({"dataset1/how": {"azangles": PAIRS}}, 3, 10.25),
        ({"dataset1/how": {"elangles": np.full(36, 60.0)}}, 95, 5.12),
        ({"dataset1/where": {"az_angle": 40.0, "angles": 51.0 + np.arange(36)}}, 40, 5.12),
        ({"dataset1/where": {"rstart": 2.0}}, 95, 12.25),
        ({"dataset1/where": {"rstart": 2000.0}, "/": {"Conventions": "ODIM_H5/V2_4"}}, 95, 12.25),
        ({"dataset1/where": {"rstart": [2.0]}, "/": {"Conventions": None}}, 95, 12.25),
    ],
)
def test_odim_gates_lie_where_the_file_says(changes, bearing, km, tmp_path):
    path = write.odim(tmp_path / "scan.h5", [ODIM], changes)
    assert only_gate(path, "bearing", "km") == [bearing, km]


def test_odim_packing_may_be_stated_for_a_whole_dataset(tmp_path):
    path = write.odim(tmp_path / "scan.h5", [[({}, ODIM[0][1])]], {"dataset1/what": ODIM_DBZH})
    assert only_gate(path, "dbz") == [30]


def test_many_gates_with_one_weak_value_are_measurements(tmp_path):
    path = write.odim(
        tmp_path / "scan.h5", [[(ODIM_DBZH | {"nodata": 0.0}, echo(4, empty=(4, 0)))]]
    )
    assert polar(path).dbz.tolist() == [-30] * 720


def test_cfradial_rays_may_have_their_own_count_and_length_of_gates(tmp_path):
    counts = np.array([2, 3, 1, 2])
    volume = write.cfradial1(
        np.zeros((4, 3)),
        DBZ=("n_points", np.arange(8.0)),
        ray_n_gates=("time", counts),
        ray_start_index=("time", counts.cumsum() - counts),
        ray_start_range=("time", [250.0, 250, 1000, 1000]),
        ray_gate_spacing=("time", [500.0, 500, 2000, 2000]),
    )
    found = polar(saved(volume, tmp_path / "volume.nc"))
    assert found.dbz.tolist() == list(range(8))
    assert found.km.tolist() == pytest.approx([0.25, 0.75, 0.25, 0.75, 1.25, 1, 1, 3], abs=0.01)
    assert found.bearing.tolist() == pytest.approx(np.repeat([45, 135, 225, 315], counts), abs=0.1)


def test_a_parked_radar_is_read_and_a_moving_one_is_refused(tmp_path):
    fixes = SITE[0] + np.resize([-3e-5, 0, 3e-5, np.nan], 36)
    parked = write.cfradial1(FLOATS[0], latitude=("time", fixes))
    assert radar.read(saved(parked, tmp_path / "parked.nc"), GRID).site == SITE
    track = SITE[0] + np.linspace(-0.002, 0.002, 36)
    truck = saved(parked.assign(latitude=("time", track)), tmp_path / "truck.nc")
    headers = np.zeros((36, 20), "<i4")
    headers[:, 7], headers[:, 8] = track * 2**32 / 360, SITE[1] * 2**32 / 360
    ship = write.iris(tmp_path / "ship", {0: headers.view("<u2"), 2: echo(124)})
    for source in truck, ship:
        with pytest.raises(stratus.InvalidError, match=r"moves: it is up to 222 m .*site="):
            radar.read(source, GRID)


def test_what_is_not_read_is_refused_by_name(tmp_path):
    (tmp_path / "Metek").write_text("MRR 240308230000 UTC AVE 60")
    (tmp_path / "Halo").write_text("Filename:\tStare.hpl\nSystem ID:\t100\n")
    (tmp_path / "empty").touch()
    with tarfile.open(tmp_path / "DataMet", "w:gz") as archive:
        archive.add(tmp_path / "empty", "./navigation.txt")
    write.odim(tmp_path / "COMP", [ODIM], {"what": {"object": "COMP"}})
    saved(write.cfradial1(FLOATS[0]).rename(azimuth="radialAzim"), tmp_path / "IMD")
    for path in list(tmp_path.iterdir()):
        with pytest.raises(stratus.InvalidError, match=f" {path.name}"):
            radar.read(path, GRID)
    with pytest.raises(stratus.InvalidError, match="is NEXRAD Level III"):
        radar.read(pyart.testing.NEXRAD_LEVEL3_MSG19, GRID)
    with pytest.raises(stratus.InvalidError, match=r"as a radar volume: .*No such file"):
        radar.read(tmp_path / "absent", GRID)


def test_total_power_does_not_stand_in_for_the_filtered_reflectivity(tmp_path):
    scan = pyart.testing.make_empty_ppi_radar(4, 36, 1)
    for name, dbz in ("total_power", 60.0), ("reflectivity", 30.0):
        scan.add_field(name, pyart.config.get_metadata(name) | {"data": np.full((36, 4), dbz)})
    pyart.io.write_cfradial(path := str(tmp_path / "volume"), scan)
    assert set(radar.read(path, GRID, site=SITE).table["dbz"].to_pylist()) == {30}
