"""A batch that a call refuses for its size is out, so its rows can be sent as smaller ones."""

import threading

import numpy as np
import pytest

import stratus
from cluster.cases import eventually, nudging
from stratus.client.connections import Attempt

#: It is sent as 19 MB, which is too much for a small node to receive, and is stored as 10 MB.
TABLE = dict.fromkeys("zyxt", np.ones(600_000))


@pytest.fixture(scope="module")
def uneven():
    """A cluster whose last node is small."""
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.add_node(arguments=["--memory", "128MiB"])
        cluster.wait()
        yield cluster


def opened(cluster, user, nodes):
    """A simulation of this user, whose client knows only these nodes."""
    urls, token = [node.url for node in nodes], cluster.create_token(user, "write")
    client = stratus.connect(urls, token, discover=False)
    return client.simulation(user, nudging(), {"t": 0}, shape=(2, 2, 2))


def delay_first_batch(monkeypatch, simulation, node):
    """The first batch goes to this node, and arrives only when the returned event is set."""
    send, arrive, urls = Attempt.send, threading.Event(), [node.url]

    def delayed(self, method, path, *arguments, **options):
        if "/batches/" not in path or not urls:
            return send(self, method, path, *arguments, **options)
        self.sent, late = True, Attempt(self._pool, urls.pop())
        arrive.wait(120)
        return send(late, method, path, *arguments, **options)

    monkeypatch.setattr(Attempt, "send", delayed)
    others = [url for url in simulation._transport.endpoints.urls if url != node.url]
    simulation._transport.endpoints.unwell = set(others)
    return arrive


def test_a_small_node_does_not_refuse_a_batch_that_is_recorded(uneven, name):
    simulation = opened(uneven, name, uneven.nodes[-1:])
    with pytest.raises(stratus.InvalidError, match="smaller request"):
        simulation.observe(TABLE, id="a")
    ack = (
        stratus.connect(uneven.nodes[0].url, uneven.token, discover=False)
        .open(name)
        .observe(TABLE, id="a")
    )
    assert simulation.observe(TABLE, id="a") == ack


def test_a_small_node_does_not_refuse_a_batch_that_another_is_taking(uneven, name, monkeypatch):
    simulation = opened(uneven, name, uneven.nodes[1:])
    arrive = delay_first_batch(monkeypatch, simulation, uneven.nodes[1])
    send = Attempt.send

    def then_arrive(*arguments, **options):
        answer = send(*arguments, **options)
        if answer.status == 413:
            arrive.set()
        return answer

    monkeypatch.setattr(Attempt, "send", then_arrive)
    monkeypatch.setattr("stratus.client.transport.SETTLING_S", 120)
    assert [simulation.observe(TABLE)] == list(simulation.batches())


def test_a_batch_is_not_refused_for_room_while_an_attempt_may_yet_find_some(
    uneven, name, monkeypatch
):
    simulation = opened(uneven, name, uneven.nodes[:2])
    uneven.set_limits(name, disk_bytes=1)
    arrive = delay_first_batch(monkeypatch, simulation, uneven.nodes[0])
    monkeypatch.setattr("stratus.client.transport.SETTLING_S", 0.1)
    with pytest.raises(stratus.Error) as refusal:
        simulation.observe({key: column[:10] for key, column in TABLE.items()})
    uneven.set_limits(name, disk_bytes=1 << 30)
    arrive.set()
    eventually(lambda: list(simulation.batches()), 60)
    assert refusal.type is stratus.UnavailableError
