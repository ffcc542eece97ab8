"""A product uses the places, heights and members of its own cells."""

import numpy as np
import pytest
import xarray as xr

import stratus
from http_api.client import Client
from placing.test_every_entry import DOMAINS, keeping, truth
from stratus import Grid, InvalidError, field, products
from stratus.client.deriving import Derivation

SHAPE = (6, 8, 10)
DBZ = np.random.default_rng(0).normal(20, 15, SHAPE).astype("f4")
MODEL, dbz = keeping({"dbz": "f4"}), field("dbz")


def test_over_terrain_heights_are_those_of_the_results_own_columns():
    heights = np.zeros(SHAPE) + 1000.0 * np.arange(6)[:, None, None] + 200.0 * np.arange(10)
    grid = Grid.around(47, 11, shape=SHAPE, spacing=2000, levels=heights)
    state = stratus.reference(MODEL, {"dbz": DBZ}, grid=grid, until=0)
    is_low, east = products.coordinate("z") < 4, dbz.isel(x=slice(5, 10, 2))
    found = products.derive(state, top=(is_low & (east > -99)).highest()).top
    assert np.array_equal(found, heights[3, :, 5::2])
    found = products.derive(state, top=(dbz.isel(y=0, x=3) - 999 < dbz).highest()).top
    assert np.array_equal(found, heights[5])
    assert products.derive(state, h=dbz.isel(z=2, y=1, x=3).heights()).h == heights[2, 1, 3]
    for unknown in is_low, is_low & (dbz.max("z").coarsen(x=2).max() > 0):
        with pytest.raises(InvalidError, match="has no heights"):
            products.derive(state, top=unknown.highest())


def test_a_simulation_or_a_part_of_a_map_from_elsewhere_is_refused(cluster, name):
    here, twin, there = (
        cluster.simulation(
            f"{name}-{n}", MODEL, {"dbz": DBZ}, grid=Grid.around(*it, shape=SHAPE, spacing=2000)
        )
        for n, it in enumerate([(35, -97), (35, -97), (48, 11)])
    )
    part = products.composite().isel(x=slice(2, 5))
    for operand in part.at(0, twin), twin.derive(p=part).p:
        assert not here.derive(p=part - operand).p.any()
    for operand in part.at(0, there), there.derive(p=part).p:
        with pytest.raises(InvalidError, match="projection differs"):
            here.derive(p=part - operand)


def test_a_recipe_serves_only_simulations_like_its_own(cluster, name):
    def made(suffix, members=2, **options):
        model, grid = keeping({"dbz": ("f4", members)}), Grid(SHAPE, **options)
        return cluster.simulation(f"{name}-{suffix}", model, {"dbz": 1}, grid=grid)

    body = Derivation(made("own"), 0, {"p": products.echo_top().mean()}).recipe.body()
    for sim, saying in [
        (made("twin"), None),
        (made("levels", spacing=(2, 1, 1)), "other coordinates"),
        (made("wraps", periodic=True), "periodic axes"),
        (made("members", 3), "another number of members"),
    ]:
        route = f"/v1/simulations/{sim.name}/iterations/0/products"
        answer = Client(cluster.url, cluster.token).send("POST", route, body)
        assert answer.status == (400 if saying else 200)
        assert not saying or saying in answer.json["error"]["message"]


def test_a_product_of_a_periodic_grid_wraps_round_too():
    state = stratus.reference(MODEL, {"dbz": DBZ}, periodic=(False, False, True), until=0)
    spread = field("p").window(x=2).max()
    found = products.derive(products.derive(state, p=products.composite()), p=spread).p
    assert np.array_equal(found, np.max([np.roll(DBZ.max(0), n, 1) for n in range(-2, 3)], axis=0))


def test_a_products_type_does_not_depend_on_whether_a_value_is_missing():
    state = xr.Dataset({"dbz": (("z", "y", "x"), DBZ)})
    wanted = {"count": dbz.count("z"), "wide": dbz.fillna(0.1), "narrow": dbz.fillna(0)}
    for it in state, state.where(state.dbz > 0):
        assert [one.dtype for one in products.derive(it, **wanted).values()] == ["f8", "f8", "f4"]


def test_a_dataarray_on_the_left_is_refused_with_a_form_that_works():
    state = xr.Dataset({"dbz": (("z", "y", "x"), DBZ)})
    for array in state.dbz[0], np.ma.array(DBZ[0]):
        with pytest.raises(InvalidError, match=r"np\.subtract"):
            array - dbz
        assert not products.derive(state, p=np.subtract(array, dbz)).p[0].any()


@pytest.mark.parametrize("domain", DOMAINS)
def test_an_operand_may_be_a_profile_or_a_section(domain):
    state = stratus.reference(MODEL, {"dbz": truth(domain)}, grid=DOMAINS[domain], until=0)
    across = state.dbz.dims[1:]
    for at in dict.fromkeys(across, 1), {across[0]: 1}, {across[-1]: 1}:
        part = state.dbz.isel(at)
        assert np.array_equal(products.derive(state, p=dbz - part).p, state.dbz - part)
