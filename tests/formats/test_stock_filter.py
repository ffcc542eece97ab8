"""A script with the stock filter resumes a simulation that has the filter of storage format 9."""

import hashlib

import pytest

import stratus
from formats.contents import pulled
from stratus.client.stored_model import compiled
from stratus.models import Kind, letkf

#: The hashes of the modules that the release of format 9 compiled. Never change them.
FILTERS = {
    "8dc41d9e8bb49947": lambda radius: letkf(4, radius),
    "c2e8c3cf06137339": lambda radius: letkf(3, radius * 0.75, fields=["a", "b"], adaptive=True),
    "45c118caa1da8e8b": lambda radius: letkf(3, fields=["T"], kinds={"T": Kind("T", radius, 2)}),
}


def hash_on_resuming(model, is_periodic=False):
    stored = {"interface": 3, "transition": [], "statistics": []}
    existing = {"model": stored, "shape": [4, 4, 4], "periodic": [False, False, is_periodic]}
    return hashlib.sha256(compiled(model, 3, existing)["module"].encode()).hexdigest()[:16]


@pytest.mark.parametrize("stored", FILTERS)
def test_the_same_arguments_give_the_stored_module_unless_it_was_wrong(stored):
    assert hash_on_resuming(FILTERS[stored](2)) == stored
    assert hash_on_resuming(FILTERS[stored](1.99)) != stored
    assert hash_on_resuming(FILTERS[stored](2), is_periodic=True) != stored


def test_a_module_for_one_interface_is_not_reused_for_another():
    assert pulled.compile(3).module != pulled.compile(3, interface=3).module


def test_a_model_with_substeps_gives_the_stored_module():
    model = stratus.Model({"t": "f8"}, substeps=2)
    model.aggregate(lambda cell, total: None)
    assert hash_on_resuming(model) == "0cde8d2cc3d72caa"
