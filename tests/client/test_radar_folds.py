"""Folded velocities are unfolded, left out or refused, and never taken as they are."""

import numpy as np
import pytest
import xarray as xr

import stratus
from client import radar_files as write
from client.radar_files import GRID, ODIM_DBZH, ODIM_VRADH, SITE, polar
from stratus import radar

AZIMUTH = np.arange(360) + 0.5
GATES = ("time", "range")


def along(speed, gates=40):
    """A west wind, by ray and gate."""
    return speed * np.sin(np.radians(AZIMUTH))[:, None] * np.ones(gates)


def folded(values, nyquist):
    return (values + nyquist) % (2 * nyquist) - nyquist


def stored(values, gain, zero, kind):
    return np.rint(values / gain + zero).astype(kind)


def odim(path, vr, nyquist=None):
    moments = [(ODIM_DBZH, stored(0 * vr, 1, 124, "u1")), (ODIM_VRADH, stored(vr, 0.25, 128, "u1"))]
    return write.odim(path, [moments], {"dataset1/how": {"NI": nyquist}})


def tree(vr, nyquist, name="VEL", **others):
    variables = {name: (GATES, vr), "nyquist_velocity": ("time", np.broadcast_to(nyquist, 360))}
    volume = write.cfradial1(0 * vr + 30, **variables, **others)
    return xr.DataTree(volume.drop_dims("sweep"))


def cfradial(path, vr):
    tree(vr, 16.0).to_netcdf(path)
    return path


DBZ = np.full((360, 40), 124, "u1")
#: How to write each format, and its Nyquist velocity. IRIS and GAMIC turn anticlockwise.
FORMATS = {
    "ODIM": (lambda path, vr: odim(path, vr, 16.0), 16),
    "ODIM with no Nyquist velocity": (odim, 16),
    "CfRadial": (cfradial, 16),
    "NEXRAD": (
        lambda path, vr: write.nexrad(
            path, [("REF", 250, 500, DBZ), ("VEL", 250, 500, stored(vr, 0.5, 129, "u1"))], 360
        ),
        26,
    ),
    "IRIS": (
        lambda path, vr: write.iris(path, {2: DBZ, 3: stored(vr[::-1], 0.2, 128, "u1")}),
        25.4,
    ),
    "GAMIC": (lambda path, vr: write.gamic(path, DBZ, stored(vr[::-1], 0.1, 128, "u1")), 12.7),
    "UF": (
        lambda path, vr: write.uf(
            path, [("DZ", 0, 0, 500, DBZ), ("VE", 0, 0, 500, 100 * vr)], nyquist_m_s=8
        ),
        8,
    ),
    "Furuno": (
        lambda path, vr: write.furuno(path, DBZ, stored(np.roll(vr, -90, 0), 0.01, 2**15, "u2"), 3),
        16,
    ),
}


@pytest.mark.parametrize("kind", FORMATS)
def test_every_format_gives_the_true_wind(kind, tmp_path):
    make, nyquist = FORMATS[kind]
    path = make(tmp_path / "volume", folded(along(45), nyquist))
    for source in path, radar.open_volume(path, whole=True):
        gates = radar.read(source, GRID, whole=True)
        np.testing.assert_allclose(gates.table["vr"], 45 * gates.table["ex"].to_numpy(), atol=0.7)
        assert (gates.unfolded, gates.ambiguous) == ((abs(along(45)) > nyquist).sum(), 0)
    rows = radar.read(path, GRID, whole=True, superob=2000).table.to_pandas()
    rows = rows[rows.kind == "radial_velocity"]
    np.testing.assert_allclose(rows.value, 45 * rows.east, atol=0.7)


def velocities(source, **options):
    return radar.read(source, GRID, **options).table["vr"].to_numpy()


@pytest.mark.parametrize("name", ["VEL", "VRADDH"])
@pytest.mark.parametrize("speed", [10, 45])
def test_velocities_that_have_no_fold_keep_their_values(speed, name):
    vr = along(speed) + np.random.default_rng(0).normal(0, 1, (360, 40))
    assert np.array_equal(velocities(tree(vr, 16.0, name)), vr.astype("f4").ravel())


def test_each_ray_folds_at_its_own_nyquist_velocity():
    nyquist = np.repeat([21.0, 26, 30], 120)
    found = velocities(tree(folded(along(40), nyquist[:, None]), nyquist))
    np.testing.assert_allclose(found, along(40).ravel(), atol=1e-4)


def test_a_storm_that_is_wholly_folded_is_placed_by_the_other_echoes():
    true = along(25)
    true[:, 10:] = np.nan
    true[80:100, 25:35] = along(29)[80:100, 25:35]
    found = velocities(tree(folded(true, 16), 16.0))
    np.testing.assert_allclose(found, true[np.isfinite(true)], atol=1e-4)


def test_folds_that_a_radars_own_unfolding_has_left_are_undone():
    partly = np.where(AZIMUTH[:, None] < 180, folded(along(25), 16), along(25))
    np.testing.assert_allclose(velocities(tree(partly, 16.0)), along(25).ravel(), atol=1e-4)


def test_noise_is_left_out_and_misleads_nothing():
    vr = folded(along(25, 100), 16)
    vr[:, 40:] = np.random.default_rng(0).uniform(-16, 16, (360, 60))
    gates = polar(tree(vr, 16.0), unfold=True).query("ez > 0")
    assert len(gates.query("km > 22")) < 0.01 * 360 * 60
    near = gates.query("km < 18")
    assert len(near) > 0.99 * 360 * 36
    np.testing.assert_allclose(near.vr, 25 * near.ex, atol=0.1)


def test_a_lone_echo_that_may_be_folded_is_refused_until_the_user_chooses():
    true = np.full((360, 40), np.nan)
    true[80:100] = along(25)[80:100]
    lone = tree(folded(true, 16), 16.0)
    for options in {}, {"superob": 2000}:
        with pytest.raises(stratus.InvalidError, match="800 of this volume's 800 velocities"):
            radar.read(lone, GRID, **options)
    gates = radar.read(lone, GRID, ambiguous="drop")
    assert (len(gates.table), gates.without_velocity, gates.ambiguous) == (800, 800, 800)
    assert radar.read(lone, GRID, ambiguous="drop", superob=2000).dropped["aliased"] == 800
    assert velocities(lone, unfold=False).max() < 0


@pytest.mark.parametrize(("high_hz", "low_hz"), [(1280, None), (426.7, 320)])
def test_odims_pulse_rates_give_a_nyquist_velocity_that_it_does_not_state(
    high_hz, low_hz, tmp_path
):
    (codes := np.zeros((360, 40), "u1"))[80:100] = 100
    how = {"how": {"wavelength": 5.0, "highprf": high_hz, "lowprf": low_hz}}
    path = write.odim(tmp_path / "volume", [[(ODIM_DBZH, codes), (ODIM_VRADH, codes)]], how)
    np.testing.assert_allclose(radar.open_volume(path)["sweep_0/nyquist_velocity"], 16, atol=0.01)
    with pytest.raises(stratus.InvalidError, match="may be folded"):
        radar.read(path, GRID)


def test_rays_in_transition_and_gates_behind_the_antenna_are_dropped(tmp_path):
    moving = "time", (np.arange(36) < 2).astype("i1")
    ranges = -750 + 500.0 * np.arange(40)
    volume = write.cfradial1(np.full((36, 40), 30.0), antenna_transition=moving, range=ranges)
    volume.to_netcdf(path := tmp_path / "volume")
    for source in path, radar.open_volume(path):
        for options in {}, {"superob": 2000}:
            gates = radar.read(source, GRID, site=SITE, **options)
            assert gates.dropped == {"no_direction": 36 * 40 - 34 * 38}


def volume_of(wind, has_echo, nyquist, name="VEL", elevations=(0.5, 2.4, 6.4, 12.5)):
    """A tree of 100 km, and its true velocities. Places in km and winds are east + i north."""
    range_km, beam = 0.25 + 0.5 * np.arange(200), 1j * np.exp(-1j * np.radians(AZIMUTH))[:, None]
    noise, groups, true = np.random.default_rng(1), {}, []
    for number, elevation in enumerate(elevations):
        place, up_km = range_km * beam, range_km * np.sin(np.radians(elevation))
        vr = (wind(place, up_km) / beam).real * np.cos(np.radians(elevation))
        vr = np.where(has_echo(place) & (up_km < 12), vr + noise.normal(0, 0.3, vr.shape), np.nan)
        stored = vr if name == "VRADDH" or not nyquist else folded(vr, nyquist)
        variables = {"DBZ": (GATES, 30 + 0 * vr), name: (GATES, stored)}
        rays = {"azimuth": ("time", AZIMUTH), "elevation": ("time", np.full(360, elevation))}
        variables["nyquist_velocity"] = nyquist or np.nan
        groups[f"sweep_{number}"] = xr.Dataset(variables, rays | {"range": 1000 * range_km})
        true.append(vr[np.isfinite(vr)])
    root = xr.Dataset(dict(zip(radar.Site._fields, SITE, strict=True)))
    return xr.DataTree.from_dict({"/": root} | groups), np.concatenate(true)


def share_kept(volume, true, **options):
    """Asserts that every velocity that is kept is the true one."""
    table = radar.read(volume, GRID, ambiguous="drop", **options).table.to_pandas()
    np.testing.assert_allclose(table.vr[table.ez > 0], true[table.ez > 0], atol=1e-4)
    return (table.ez > 0).mean()


@pytest.mark.parametrize("centre", [20j, 50j, 45 - 60j])
@pytest.mark.parametrize("nyquist", [22, 26])
def test_a_storms_own_inflow_is_not_taken_for_a_strong_wind(centre, nyquist):
    def wind(place, up_km):
        apart = abs(place - centre) / 10
        outward = (place - centre) / abs(place - centre) * np.minimum(apart, 1 / apart)
        return -15 * np.cos(np.pi * up_km / 12) * outward

    lone = volume_of(wind, lambda it: abs(it - centre) < 13, nyquist)
    share_kept(*lone)
    assert share_kept(*lone, max_wind=25) == 1
    in_rain = volume_of(wind, lambda it: abs(it) > 0, nyquist)
    assert share_kept(*in_rain) == 1


@pytest.mark.parametrize(("speed", "nyquist"), [(39, 22), (50, 26), (60, 32)])
def test_a_lone_shower_is_not_settled_by_what_winds_are_usual(speed, nyquist):
    volume, _ = volume_of(lambda *_: 1j * speed, lambda it: abs(it - 30j) < 6, nyquist)
    with pytest.raises(stratus.InvalidError, match="max_wind=30"):
        radar.read(volume, GRID)


@pytest.mark.parametrize("speed", [5, 39])
def test_scattered_showers_settle_each_other(speed):
    centres = np.linspace(20, 80, 9) * np.exp(2.4j * np.arange(9))
    showers = volume_of(lambda *_: speed, lambda it: abs(it[..., None] - centres).min(-1) < 4, 22)
    assert share_kept(*showers) > 0.95


@pytest.mark.parametrize("slot_km", [0, 0.75])
def test_a_front_is_not_taken_for_a_fold(slot_km):
    def front(behind, ahead, name):
        return volume_of(
            lambda place, _: np.where(place.real < 40, behind, ahead),
            lambda it: (abs(it.real - 40) > slot_km) & (abs(it.real - 40) < 30),
            8,
            name,
            [0.5],
        )

    share_kept(*front(6.5, -6.5, "VEL"))
    assert share_kept(*front(18, 3, "VRADDH")) > 0.99


def test_a_field_that_is_named_as_unfolded_loses_its_folded_gates_and_changes_none():
    partly = np.where(AZIMUTH[:, None] < 180, folded(along(25), 16), along(25))
    volume = tree(partly, 16.0, "VRADDH")
    assert share_kept(volume, along(25).ravel()) == np.isclose(partly, along(25)).mean()


@pytest.mark.parametrize("nyquist", [None, 0.1])
def test_with_no_nyquist_velocity_only_a_volume_that_would_show_its_folds_is_taken(nyquist):
    volume, true = volume_of(lambda *_: -5j, lambda it: abs(it) > 0, None)
    lone, _ = volume_of(lambda *_: -5j, lambda it: abs(it - 30j) < 6, None)
    for sweep in *volume.children.values(), *lone.children.values():
        sweep["nyquist_velocity"] = nyquist or np.nan
    assert share_kept(volume, true) == 1
    with pytest.raises(stratus.InvalidError, match="unfold=False"):
        radar.read(lone, GRID)


@pytest.mark.parametrize("length", [{"wavelength": 0.05}, {"frequency": 5.996e9, "NI": 0.0}])
def test_odim_may_give_its_wavelength_in_metres_or_as_a_frequency(length, tmp_path):
    how = {"how": length | {"highprf": 1280.0}}
    path = write.odim(tmp_path / "volume", [[(ODIM_VRADH, DBZ)]], how)
    np.testing.assert_allclose(radar.open_volume(path)["sweep_0/nyquist_velocity"], 16, atol=0.01)


@pytest.mark.parametrize(("rate_hz", "ratio"), [(1280, 1), (426.7, 3 / 4), (320, 4 / 3)])
def test_cfradials_pulses_give_a_nyquist_velocity_that_it_does_not_state(rate_hz, ratio, tmp_path):
    pulses = {"prt": ("time", np.full(360, 1 / rate_hz)), "prt_ratio": ("time", [ratio] * 360)}
    pulses["frequency"] = "frequency", [5.996], {"units": "GHz"}
    tree(along(5), np.nan, **pulses).to_netcdf(path := tmp_path / "volume.nc")
    np.testing.assert_allclose(radar.open_volume(path)["sweep_0/nyquist_velocity"], 16, atol=0.01)
