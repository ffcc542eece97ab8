"""The cluster acknowledges the parts of a draft together, and never mixes two attempts."""

import json

import numpy as np
import pytest

import stratus
from service.office import summing
from stratus.client.transport import Request


@pytest.fixture
def sim(cluster, name):
    with stratus.connect(cluster.dir, cluster.create_token(name)) as own:
        yield own.simulation(name, summing(), {"n": np.zeros(8)})


def send(sim, id, value, part):
    body = sim._sender().prepare({"x": [0.0], "v": [value]}, id).body
    request = Request("POST", f"{sim._path}/batches/{id}?part={part}", body)
    return json.loads(sim._transport.send(request)[1])


def test_parts_count_in_their_order_once_all_of_one_attempt_have_come(sim):
    assert send(sim, "a", 1000.0, "d,1,0,3") == {}
    for id, value, index in ("c", 4.0, 2), ("b", 2.0, 1), ("b", 2.0, 1):
        assert send(sim, id, value, f"d,2,{index},3") == {}
    assert sim.run(1).n.sum() == 0
    assert send(sim, "a", 1.0, "d,2,0,3") == send(sim, "a", 1.0, "d,2,0,3") != {}
    assert ([ack.id for ack in sim.batches()], sim.run(2).n.sum()) == (["a", "b", "c"], 7)


def test_a_part_whose_id_is_taken_meanwhile_keeps_the_others_out(sim):
    send(sim, "a", 1.0, "d,1,0,2")
    sim.observe({"x": [0.0], "v": [10.0]}, "a")
    with pytest.raises(stratus.ConflictError):
        send(sim, "b", 2.0, "d,1,1,2")
    assert sim.run(1).n.sum() == 10


def test_a_draft_is_charged_until_it_is_discarded(cluster, name, sim):
    before = cluster.limits(name)["disk_bytes"]["used"]
    send(sim, "a", 1.0, "d,1,0,2")
    assert cluster.limits(name)["disk_bytes"]["used"] > before
    sim._transport.change("DELETE", f"{sim._path}/assignments/{13:016x}")
    assert cluster.limits(name)["disk_bytes"]["used"] == before


@pytest.mark.parametrize("part", ["d,1,2,2", "d,1,0", "x,1,0,2", "d,1,0,0"])
def test_a_malformed_part_is_refused(sim, part):
    with pytest.raises(stratus.InvalidError, match="`part`"):
        send(sim, "a", 1.0, part)


def test_parts_with_other_bookings_or_values_are_not_joined(sim):
    send(sim, "a", 1.0, "d,1,0,2&at=5")
    with pytest.raises(stratus.ConflictError):
        send(sim, "a", 2.0, "d,1,0,2&at=5")
    assert (send(sim, "b", 2.0, "d,1,1,2"), list(sim.batches())) == ({}, [])
