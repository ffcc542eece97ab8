"""What `stratus status` prints."""

from stratus.status import render


def test_a_ledger_that_has_diverged_is_an_alarm():
    node = {
        "version": "0.2.0",
        "machine": "a",
        "rack": None,
        "witness": False,
        "url": "",
        "status": "up",
        "voter": False,
        "leader": False,
    }
    nodes = [node | {"id": 0, "counters": {}}, node | {"id": 1, "counters": {}}]
    status = {
        "nodes": nodes,
        "leader": 0,
        "simulations": [],
        "racks": {"reason": None, "may_stay_off": 2, "rooms": []},
    }
    assert "ALARM" not in render(status)
    nodes[1]["counters"] = {"ledger_mismatches": 1}
    assert "ALARM: the ledger differed from the leader's on node 1" in render(status)
    nodes[0] |= {"faulty": True, "machine": "m7"}
    assert "ALARM: wrong cells were computed by node 0 on m7" in render(status)
