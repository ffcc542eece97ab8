"""Products from the command line, from the cycling service, and in pictures."""

import subprocess
import sys

import matplotlib.pyplot as plt
import numpy as np
import pytest
import xarray as xr

import stratus
from http_api.client import Client
from products.pairs import keeping
from service.running import CASE, ITERATIONS, Service
from stratus import field, plot, products

GRID = stratus.Grid.around(35, -97, shape=(4, 20, 30), spacing=1000)
DBZ = np.random.default_rng(0).normal(20, 12, (*GRID.shape, 3)).astype("f4")


@pytest.fixture
def sim(cluster, name):
    model, when = keeping({"dbz": ("f4", 3)}), {"start": "2026-05-01", "step": "60s"}
    return cluster.simulation(name, model, {"dbz": DBZ}, grid=GRID, **when)


def derive(cluster, *words):
    command = [sys.executable, "-m", "stratus", "derive", "--cluster", cluster.dir, *words]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
def test_the_command_writes_products_and_replaces_nothing_else(cluster, sim, tmp_path, ending):
    path, other = tmp_path / f"maps{ending}", tmp_path / f"notes{ending}"
    words = "--product", "echo_top", "--product", "p=probability(composite(), 30, radius=1)"
    assert derive(cluster, sim.name, path, "--product", "vil").returncode == 0
    assert "exists" in derive(cluster, sim.name, path, *words).stderr
    assert derive(cluster, sim.name, path, *words, "--overwrite").returncode == 0
    p = products.probability(products.composite(), 30, radius=1)
    expected = sim.derive(echo_top=products.echo_top(), p=p)
    with xr.open_dataset(path) as found:
        xr.testing.assert_equal(found, expected)
        assert (found.p.grid_mapping, found.crs.crs_wkt) == ("crs", expected.crs.crs_wkt)
    other.write_text("mine")
    assert "other than products" in derive(cluster, sim.name, other, *words, "--overwrite").stderr
    assert {*tmp_path.iterdir()} == {path, other}


def test_a_recipe_from_the_command_serves_any_commit_over_http(cluster, sim, tmp_path):
    done = derive(cluster, sim.name, "--product", "composite", "--recipe", tmp_path / "recipe")
    assert done.returncode == 0, done.stderr
    sim.run(until=2)
    route = f"/v1/simulations/{sim.name}/iterations/newest/products"
    answer = Client(cluster.url, cluster.token).send(
        "POST", route, (tmp_path / "recipe").read_bytes()
    )
    assert (answer.body, answer.headers["Stratus-Iteration"]) == (DBZ.max(0).tobytes(), "2")
    assert "neither one of" in derive(cluster, sim.name, "--product", "rain").stderr
    assert "is no expression" in derive(cluster, sim.name, "--product", "p=rain()").stderr


def test_maps_profiles_histograms_and_scores_are_drawn(sim):
    dbz = field("dbz")
    wanted = {
        "composite": products.composite(),
        "profile": dbz.mean(("y", "x")),
        "mean": dbz.mean(),
    }
    found = sim.derive(**wanted, counts=dbz.histogram([0, 20, 40, 60]))
    composite, profile, mean, counts = plot.products(found)
    np.testing.assert_allclose(composite.collections[0].get_array(), DBZ.max(0).mean(-1), 1e-6)
    assert len(profile.lines) == 3
    assert mean.texts[0].get_text() == f"{float(found['mean']):.4g}"
    assert [bar.get_height() for bar in counts.patches] == list(found.counts)
    plt.close(composite.figure)


def test_the_service_publishes_products_with_each_analysis(cluster, name, tmp_path):
    told = tmp_path / "told"
    options = "--every", "1s", "--until", 2 * ITERATIONS, "--product", "most=field('t').max('y')"
    service = Service(
        cluster, tmp_path, name, *options, "--notify", f"echo $STRATUS_PRODUCTS >> {told}"
    )
    service.deliver("first.parquet", CASE.batch(0))
    service.run()
    paths, analyses = told.read_text().split(), service.analyses()
    assert len(paths) == len(analyses) == 2
    for path, analysis in zip(paths, analyses, strict=True):
        with xr.open_dataset(path) as found:
            xr.testing.assert_equal(found.most, analysis.t.max("y"))
            assert found.stratus_digest == analysis.stratus_digest
    assert (service.exports / "latest-products.nc").samefile(paths[-1])


def test_the_service_refuses_a_product_that_its_state_cannot_give(cluster, name, tmp_path):
    service = Service(cluster, tmp_path, name, "--every", "1s", "--product", "composite")
    done = subprocess.run(service.command, capture_output=True, text=True)
    assert (done.returncode, "has no field 'dbz'" in done.stderr) == (1, True)
