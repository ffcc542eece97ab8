"""Every way in which an array reaches a simulation's cells, against every way to mislabel it.

Each array has the true values, arranged as its labels say. It must give the truth or be refused.
"""

import functools
import itertools

import numpy as np
import pytest
import xarray as xr

import stratus
from meshes.ensembles import degrees, mpas
from stratus import Grid, MemberFiles, Mesh, field

METRES, HECTOPASCALS = np.array([500.0, 1500, 3000, 6000]), np.array([950.0, 850, 700, 500])
ALTITUDE = {"standard_name": "altitude", "units": "m"}
PRESSURE = {"standard_name": "air_pressure", "units": "hPa"}
GRID = Grid.around(35, -97, shape=(4, 5, 6), spacing=3000, levels=METRES)
MESH = Mesh(*degrees(mpas().points), levels=METRES)


def over_terrain(shape):
    columns = np.arange(np.prod(shape[1:])).reshape(shape[1:])
    return np.add.outer(METRES, columns % 7 * 16.0)


DOMAINS = {
    "grid-heights": GRID,
    "grid-pressures": GRID.replace(levels=HECTOPASCALS, vertical=PRESSURE),
    "grid-terrain": GRID.replace(levels=over_terrain(GRID.shape)),
    "mesh-heights": MESH,
    "mesh-pressures": MESH.with_levels(HECTOPASCALS, PRESSURE),
    "mesh-terrain": MESH.with_levels(over_terrain(MESH.shape)),
}


def keeping(state, **options):
    model = stratus.Model(state, **options)
    model.aggregate(lambda cell, total: None)
    return model


MODEL = keeping({"t": "f8"})


@functools.cache
def truth(domain):
    """The field, with all the labels that a commit gives it."""
    grid = DOMAINS[domain]
    values = np.arange(np.prod(grid.shape), dtype="f8").reshape(grid.shape)
    found = stratus.reference(MODEL, {"t": values}, grid=grid, until=0).t.drop_vars("iteration")
    return found.assign_attrs({"grid_mapping": "crs"} if "crs" in found.coords else {})


def turned(array):
    return array.isel(z=slice(None, None, -1))


def labelled(array, name, values, attributes):
    """The array with another label for its levels. A coordinate of `level` is the dimension's."""
    return (
        array.drop_vars("z").rename(z="level").assign_coords({name: ("level", values, attributes)})
    )


def turned_with(name, values, attributes):
    return lambda it: turned(labelled(it, name, values, attributes).rename(level="z"))


def with_altitudes(array):
    heights = array.copy(data=over_terrain(array.shape)).variable
    heights.attrs = dict(ALTITUDE)
    return turned(array.assign_coords(altitude=heights)).drop_vars("z")


def elsewhere(array):
    if "crs" in array.coords:
        munich = Grid.around(48, 11, shape=GRID.shape, spacing=3000)
        return array.assign_coords(crs=((), 0, munich.crs.to_cf()))
    return array.assign_coords(latitude=array.latitude + 1)


def with_other_degrees(array):
    north, east = GRID.latitude_longitude()
    places = {"lat": (("y", "x"), north + 1), "lon": (("y", "x"), east)}
    return array.drop_vars(["y", "x", "crs"]).drop_attrs(deep=False).assign_coords(places)


ALL, NONE = "heights pressures terrain", ""
#: Each mislabelling, and the levels on which it is obeyed. On any other, it is refused.
LABELS = {
    "as it is": (lambda it: it, ALL),
    "upside down": (turned, ALL),
    "other levels": (lambda it: it.assign_coords(z=it.z.copy(data=it.z.values[::-1] + 70)), NONE),
    "one level": (lambda it: it.isel(z=2), NONE),
    "one level of a length of one": (lambda it: it.isel(z=[2]), NONE),
    "kilometres": (
        lambda it: labelled(it, "level", METRES / 1e3, ALTITUDE | {"units": "km"}),
        "heights",
    ),
    "above the ground": (
        lambda it: labelled(it, "level", METRES, ALTITUDE | {"standard_name": "height"}),
        NONE,
    ),
    "depths": (lambda it: labelled(it, "level", METRES, {"units": "m", "positive": "down"}), NONE),
    "pascals": (
        lambda it: labelled(it, "level", HECTOPASCALS * 100, {"units": "Pa", "axis": "Z"}),
        "pressures",
    ),
    "falling altitudes beside": (turned_with("altitude", METRES, ALTITUDE), ALL),
    "other altitudes beside": (
        turned_with("altitude", METRES + 200, ALTITUDE),
        "pressures terrain",
    ),
    "rising pressures beside": (turned_with("pressure", HECTOPASCALS, PRESSURE), ALL),
    "other pressures beside": (
        turned_with("pressure", HECTOPASCALS - 20, PRESSURE),
        "heights terrain",
    ),
    "falling altitudes in each cell": (with_altitudes, ALL),
    "times for levels": (lambda it: it.drop_vars("z").rename(z="time"), NONE),
    "elsewhere": (elsewhere, NONE),
    "rows reversed": (lambda it: it.isel({it.dims[1]: slice(None, None, -1)}), "grid"),
    "other degrees": (with_other_degrees, NONE),
}
IN_ORDER = ("as it is", "kilometres", "pascals")


@pytest.fixture(scope="module")
def simulations(cluster):
    @functools.cache
    def made(domain):
        return cluster.simulation(f"every-{domain}", MODEL, {"t": 0}, grid=DOMAINS[domain])

    return made


def as_initial(array, domain, folder, simulations):
    return stratus.reference(MODEL, {"t": array}, grid=DOMAINS[domain], until=0).t


def as_a_file(array, domain, folder, simulations):
    array.to_dataset(name="t").to_netcdf(path := folder / "state.nc")
    return stratus.reference(MODEL, path, grid=DOMAINS[domain], until=0).t


def as_assignment(array, domain, folder, simulations):
    sim = simulations(domain)
    return sim.run(sim.assign(array.to_dataset(name="t"), id=folder.name).first_iteration).t


def as_a_forks_default(array, domain, folder, simulations):
    model = keeping({"t": "f8", "new": "f8"}, defaults={"new": array})
    fork = simulations(domain).fork(f"fork-{next(NUMBERS)}", model=model)
    found = fork.read().new.load()
    fork.delete()
    return found


def as_an_operand(array, domain, folder, simulations):
    return simulations(domain).derive(p=0 * field("t") + array).p


def members_of(array, folder, mesh):
    paths = [folder / f"member-{number}.nc" for number in range(2)]
    for path in paths:
        array.to_dataset(name="t").to_netcdf(path)
    return MemberFiles(paths, grid=mesh)


def as_members_in(array, domain, folder, simulations):
    files = members_of(array, folder, DOMAINS[domain])
    return stratus.reference(keeping({"t": ("f8", 2)}), files, until=0).t[..., 1]


def as_members_out(array, domain, folder, simulations):
    """The files have the array's labels, and the state is sound."""
    files = members_of(array * 0, folder, DOMAINS[domain])
    files.write(truth(domain).expand_dims(member=2, axis=-1).to_dataset(name="t"))
    return xr.load_dataset(files.paths[1]).t


NUMBERS = itertools.count()
FILES = [as_members_in, as_members_out]
ENTRIES = [as_initial, as_a_file, as_assignment, as_a_forks_default, as_an_operand, *FILES]


def applies(entry, domain, label):
    if entry in FILES and (domain.startswith("grid") or label.startswith("one level")):
        # WRF's files have no such labels, and a member's variable may be one of the surface.
        return False
    if entry is as_an_operand and label in ("one level", "times for levels"):
        # A product spreads its operands over each other's dimensions, as xarray does.
        return False
    return label != "other degrees" or domain.startswith("grid")


@pytest.mark.parametrize("domain", DOMAINS)
@pytest.mark.parametrize("entry", ENTRIES)
def test_a_label_is_obeyed_or_refused(entry, domain, simulations, tmp_path):
    found, wanted = {}, {}
    for number, (label, (change, obeyed_on)) in enumerate(LABELS.items()):
        if not applies(entry, domain, label):
            continue
        is_obeyed = bool({*domain.split("-")} & {*obeyed_on.split()})
        # Files are written back as they are, and a mesh over terrain compares all its heights.
        is_obeyed &= entry not in FILES or label in IN_ORDER
        if domain == "mesh-terrain" and label == "falling altitudes in each cell":
            is_obeyed = entry is as_an_operand
        wanted[label] = "right" if is_obeyed else "refused"
        (folder := tmp_path / f"case-{number}").mkdir()
        try:
            values = entry(change(truth(domain)), domain, folder, simulations).values
            found[label] = "right" if np.array_equal(values, truth(domain)) else "wrong"
        except stratus.InvalidError:
            found[label] = "refused"
    assert found == wanted
