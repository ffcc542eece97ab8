"""Products on a mesh lie along its cells, and no empty slot counts."""

import numpy as np
import pytest
import xarray as xr

import stratus
from meshes.ensembles import MEMBERS, degrees, icon, mpas
from stratus import field, plot, products


def simulation(cluster, name, ensemble):
    mesh = stratus.Mesh(*degrees(ensemble.points), levels=ensemble.heights, dimension="nCells")
    model = stratus.Model({"dbz": ("f8", MEMBERS)})
    model.aggregate(lambda cell, total: None)
    return cluster.simulation(name, model, {"dbz": 30 + 5 * ensemble.w[1:]}, grid=mesh)


def test_nodes_and_one_process_give_what_xarray_does(cluster, name, tmp_path):
    sim, dbz = simulation(cluster, name, mpas()), field("dbz")
    state = sim.read().load()
    observed = state.dbz.max("z").isel(member=0)
    wanted = {
        "composite": (products.composite(), state.dbz.max("z")),
        "top": (products.echo_top(threshold=35), state.height.where(state.dbz >= 35).max("z")),
        "share": (products.probability("dbz", 33), (state.dbz > 33).mean("member")),
        "least": (dbz.min("nCells"), state.dbz.min("nCells")),
        "spread": (dbz.std(), state.dbz.std()),
        "weak": ((dbz < 25).sum(("z", "nCells")), (state.dbz < 25).sum(("z", "nCells"))),
        "known": (dbz.notnull().count(), state.dbz.count()),
        "miss": (dbz.max("z") - observed, state.dbz.max("z") - observed),
        "plain": ((dbz - state.height.values).mean("z"), (state.dbz - state.height).mean("z")),
        "north": (products.coordinate("latitude").mean(), state.latitude.mean()),
    }
    asked = {key: it for key, (it, _) in wanted.items()} | {"bins": dbz.histogram([-1, 30, 99])}
    found = sim.derive(**asked)
    for key, (_, values) in wanted.items():
        np.testing.assert_allclose(
            found[key], values.transpose(*found[key].dims), 1e-12, 0, True, key
        )
    assert found.bins.values.tolist() == np.histogram(state.dbz, [-1, 30, 99])[0].tolist()
    assert found.composite.dims == ("nCells", "member")
    assert np.array_equal(found.latitude, state.latitude)
    for source in state, xr.open_zarr(sim.export(tmp_path / "state.zarr"), chunks=None):
        xr.testing.assert_equal(products.derive(source, **asked), found)
    assert plot.products(found, "composite")[0].get_xlabel().startswith("longitude")

    other = simulation(cluster, f"{name}-other", icon())
    for product, saying in [
        (products.probability("dbz", 33, radius=1), "no windows"),
        (dbz.coarsen(nCells=2).mean(), "no windows"),
        (dbz.max("x"), "no y and x"),
        (dbz.max("level"), "among .'z', 'nCells', 'member'"),
        (dbz.isel(nCells=slice(9)), "has all the cells"),
        (dbz.median("nCells"), "histogram"),
        (products.coordinate("x"), "latitude"),
        (field("_mesh_cell"), "It has: dbz, height."),
        (dbz - observed[::-1], "another order"),
        (dbz - np.zeros(7), "but the mesh has"),
        (dbz - dbz.at(0, other), "another grid"),
    ]:
        with pytest.raises(stratus.InvalidError, match=saying):
            sim.derive(product=product)
