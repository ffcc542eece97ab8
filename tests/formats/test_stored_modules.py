"""A script's model compiles to the module that an earlier release has stored."""

import hashlib

import stratus
from formats.contents import pulled
from stratus.client.stored_model import compiled


def hash_on_resuming(model):
    existing = {"model": {"interface": 3, "transition": [], "statistics": []}}
    return hashlib.sha256(compiled(model, 3, existing)["module"].encode()).hexdigest()[:16]


def test_a_module_for_one_interface_is_not_reused_for_another():
    assert pulled.compile(3).module != pulled.compile(3, interface=3).module


def test_a_model_with_substeps_gives_the_stored_module():
    model = stratus.Model({"t": "f8"}, substeps=2)
    model.aggregate(lambda cell, total: None)
    assert hash_on_resuming(model) == "0cde8d2cc3d72caa"
