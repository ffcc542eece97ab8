"""A share of an assignment that was confirmed stays, and is taken for no other."""

import re

import pytest

import stratus
from cluster.test_scripts_again import still
from stratus.client import assignment

MEMBERS = 17


@pytest.fixture
def sim(cluster, name):
    """An ensemble, each of whose members has several pieces."""
    made = cluster.simulation(name, still({"u": ("f4", MEMBERS)}), {"u": 0}, shape=(768, 768))
    yield made
    made.delete()


def share(sim, index, member=0, id="a"):
    return sim.assign({"u": 5}, id=id, member=member, part=(index, 2))


def test_a_share_of_another_member_under_the_same_id_is_a_conflict(sim):
    share(sim, 0)
    ack = share(sim, 1)
    assert share(sim, 0) == ack
    with pytest.raises(stratus.ConflictError):
        share(sim, 0, member=1)


def test_a_call_that_is_refused_leaves_the_shares_of_others(sim):
    assert share(sim, 0) is None
    with pytest.raises(stratus.ConflictError):
        sim.assign({"u": 6}, id="a", member=0)
    assert share(sim, 1)


def test_one_client_may_be_many_assignments_ahead_of_another(sim):
    assert not any(share(sim, 0, member, f"m{member}") for member in range(MEMBERS))
    assert all(share(sim, 1, member, f"m{member}") for member in range(MEMBERS))


def test_an_assignment_whose_pieces_a_rival_keeps_displacing_is_a_conflict(sim, monkeypatch):
    send_pieces = assignment.send_pieces

    def then_a_rival(transport, cells, upload, path, shown):
        answers = send_pieces(transport, cells, upload, path, shown)
        rival = lambda index: re.sub(r"source=\w+", f"source={0:016}", path(index))  # noqa: E731
        send_pieces(transport, cells, upload, rival, shown)
        return answers

    monkeypatch.setattr(assignment, "send_pieces", then_a_rival)
    monkeypatch.setattr(assignment, "BACKOFF_ATTEMPTS", 0)
    with pytest.raises(stratus.ConflictError, match="Another client keeps sending"):
        sim.assign({"u": 5}, id="a", member=0)
