"""The dashboard's compiled composites. Run this file as a script to write them again."""

import json
from pathlib import Path
from urllib.request import Request, urlopen

import numpy as np
import pytest
import xarray as xr

import stratus
from stratus import products
from stratus.products.recipe import Recipe
from stratus.products.sources import Source

FILE = Path(__file__).parents[2] / "crates/http/dashboard/composites.json"
TYPES, SHAPE = ["f4", "f4?", "f8", "f8?", "i4", "i8"], (3, 4, 5)


def template(declared):
    state = xr.Dataset({"dbz": (("z", "y", "x"), np.zeros(SHAPE, declared[:2]))})
    source = Source(state, ["z", "y", "x"], [False] * 3, 0, ["dbz"] * declared.endswith("?"))
    return Recipe({"composite": products.composite()}, source, None).json


@pytest.mark.parametrize("declared", TYPES)
def test_each_stored_composite_runs_through_the_dashboards_link(cluster, name, declared):
    values = np.random.default_rng(0).integers(-9, 9, SHAPE).astype(declared[:2])
    if declared.endswith("?"):
        values[0] = values[:, 0] = np.nan
    model = stratus.Model({"dbz": declared})
    model.aggregate(lambda cell, total: None)
    sim, link = cluster.simulation(name, model, {"dbz": values}), cluster.dashboard()
    recipe = json.load(urlopen(f"{link}dashboard/composites.json"))[declared]
    url = f"{link}v1/simulations/~{sim.id}/iterations/0/products"
    found = urlopen(Request(url, json.dumps(recipe).encode())).read()
    found = np.frombuffer(found, recipe["outputs"][0]["dtype"]).reshape(SHAPE[1:])
    np.testing.assert_array_equal(found, np.fmax.reduce(values))


if __name__ == "__main__":
    lines = [f'"{it}": {json.dumps(template(it), separators=(",", ":"))}' for it in TYPES]
    FILE.write_text("{\n" + ",\n".join(lines) + "\n}\n")
