"""A batch that a call refuses for its size is out, so its rows can be sent as smaller ones."""

import socket
import threading

import numpy as np
import pytest

import stratus
from cluster.cases import eventually, nudging
from stratus.client.connections import Attempt

#: It is sent as 19 MB, which is too much for a small node to receive, and is stored as 10 MB.
TABLE = dict.fromkeys("zyxt", np.ones(600_000))
FEW = {key: column[:10] for key, column in TABLE.items()}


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


def hold_first_batch(monkeypatch):
    """The first batch's connection breaks, as at a proxy. Returns a function that delivers it."""
    exchange, held = Attempt._exchange, []

    def broken(self, connection, method, path, headers, body):
        if "/batches/" not in path or held:
            return exchange(self, connection, method, path, headers, body)
        late = Attempt(self._pool, self.url)
        held.append(lambda: late.send(method, path, headers, body, reuse=False))
        near, far = socket.socketpair()
        with connection.sock, far:
            connection.sock = near
            far.shutdown(socket.SHUT_WR)
            return exchange(self, connection, method, path, headers, body)

    monkeypatch.setattr(Attempt, "_exchange", broken)
    return lambda: held[0]()


def test_a_batch_is_not_refused_for_room_after_a_kept_connection_broke(uneven, name, monkeypatch):
    simulation = opened(uneven, name, uneven.nodes[:1])
    uneven.set_limits(name, disk_bytes=1)
    deliver = hold_first_batch(monkeypatch)
    with pytest.raises(stratus.Error) as refusal:
        simulation.observe(FEW, id="a")
    uneven.set_limits(name, disk_bytes=1 << 30)
    assert deliver().status == 200
    assert refusal.type is stratus.UnavailableError


def test_a_connection_that_was_closed_while_idle_puts_no_refusal_in_doubt(uneven, name):
    simulation = opened(uneven, name, uneven.nodes[:1])
    uneven.set_limits(name, disk_bytes=1)
    idle = simulation._transport.pool._idle
    assert idle
    for _, connection in idle:
        connection.sock.shutdown(socket.SHUT_RD)
    with pytest.raises(stratus.CapacityError):
        simulation.observe(FEW, id="a")


def give_up(monkeypatch, simulation, node, table):
    """A call for batch `a` times out. Its request arrives when the returned event is set."""
    arrive = delay_first_batch(monkeypatch, simulation, node)
    with monkeypatch.context() as patch:
        patch.setattr(simulation._transport, "timeout_s", 1)
        with pytest.raises(stratus.UnavailableError, match="gave no answer"):
            simulation.observe(table, id="a")
    return arrive


def test_a_batch_is_not_refused_for_room_after_a_call_for_it_was_given_up(
    uneven, name, monkeypatch
):
    simulation = opened(uneven, name, uneven.nodes[:1])
    arrive = give_up(monkeypatch, simulation, uneven.nodes[0], FEW)
    uneven.set_limits(name, disk_bytes=1)
    with pytest.raises(stratus.Error) as refusal:
        simulation.observe(FEW, id="a")
    with pytest.raises(stratus.CapacityError):
        simulation.observe(FEW, id="b")
    uneven.set_limits(name, disk_bytes=1 << 30)
    arrive.set()
    eventually(lambda: list(simulation.batches()), 60)
    assert refusal.type is stratus.UnavailableError


def test_a_small_node_acknowledges_a_batch_in_doubt_once_it_is_recorded(uneven, name, monkeypatch):
    simulation = opened(uneven, name, uneven.nodes[-1:])
    arrive = give_up(monkeypatch, simulation, uneven.nodes[0], TABLE)
    with pytest.raises(stratus.UnavailableError, match="with its id, 'a'"):
        simulation.observe(TABLE, id="a")
    arrive.set()
    eventually(lambda: list(simulation.batches()), 60)
    assert [simulation.observe(TABLE, id="a")] == list(simulation.batches())


def test_a_batch_is_not_refused_for_room_after_another_thread_gave_it_up(uneven, name, monkeypatch):
    simulation, send = opened(uneven, name, uneven.nodes[:1]), Attempt.send
    uneven.set_limits(name, disk_bytes=1)
    held = []

    def after_another_call(self, method, path, *arguments, **options):
        if "/batches/" in path:
            monkeypatch.setattr(Attempt, "send", send)
            held.append(give_up(monkeypatch, simulation, uneven.nodes[0], FEW))
        return send(self, method, path, *arguments, **options)

    monkeypatch.setattr(Attempt, "send", after_another_call)
    with pytest.raises(stratus.Error) as refusal:
        simulation.observe(FEW, id="a")
    uneven.set_limits(name, disk_bytes=1 << 30)
    held[0].set()
    eventually(lambda: list(simulation.batches()), 60)
    assert refusal.type is stratus.UnavailableError


def test_a_recorded_batch_is_not_refused_for_a_token_that_was_revoked_since(
    uneven, name, monkeypatch
):
    simulation = opened(uneven, name, uneven.nodes[:1])
    revoker = stratus.connect(uneven.nodes[0].url, uneven.token, discover=False)
    exchange = Attempt._exchange

    def lose_the_reply(self, connection, method, path, *arguments):
        answer = exchange(self, connection, method, path, *arguments)
        if "/batches/" in path and answer.status == 200:
            revoker.revoke_token(name)
            raise ConnectionResetError
        return answer

    monkeypatch.setattr(Attempt, "_exchange", lose_the_reply)
    with pytest.raises(stratus.UnavailableError, match=r"may have taken effect.*revoked"):
        simulation.observe(FEW, id="a")
    assert len(list(uneven.open(name).batches())) == 1
    # A loop that repeats the call must end.
    with pytest.raises(stratus.AccessError):
        simulation.observe(FEW, id="a")


def test_a_batch_is_not_refused_for_a_failure_that_is_cleared_before_it_arrives(
    uneven, name, monkeypatch
):
    model = stratus.Model(state={"t": "f4"}, observation={"t": "f4"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = 1 / cell.t

    client = stratus.connect(uneven.nodes[0].url, uneven.token, discover=False)
    simulation = client.simulation(name, model, {"t": 0}, shape=(2, 2, 2))
    simulation._check = simulation._small_sums = None
    with pytest.raises(stratus.ModelError):
        simulation.run(1)
    simulation.cancel()
    deliver = hold_first_batch(monkeypatch)
    with pytest.raises(stratus.Error) as refusal:
        simulation.observe(FEW, id="a")
    # A loop that repeats the call must end.
    with pytest.raises(stratus.ModelError):
        simulation.observe(FEW, id="a")
    simulation.clear_failure()
    assert deliver().status == 200
    assert refusal.type is stratus.UnavailableError


def test_a_refusal_beside_another_threads_call_is_true_when_it_is_given(uneven, name, monkeypatch):
    simulation, exchange = opened(uneven, name, uneven.nodes[:1]), Attempt._exchange
    outcomes = []

    def beside_another_call():
        uneven.set_limits(name, disk_bytes=1)
        try:
            outcomes.append(simulation.observe(FEW, id="a"))
        except stratus.CapacityError:
            outcomes.append(list(simulation.batches()))
        uneven.set_limits(name, disk_bytes=1 << 30)

    def held(self, connection, method, path, *arguments):
        if "/batches/" not in path:
            return exchange(self, connection, method, path, *arguments)
        monkeypatch.setattr(Attempt, "_exchange", exchange)
        beside_another_call()
        answer = exchange(self, connection, method, path, *arguments)
        beside_another_call()
        return answer

    monkeypatch.setattr(simulation._transport.latencies, "hedge_after_s", lambda *_: 600)
    monkeypatch.setattr(Attempt, "_exchange", held)
    ack = simulation.observe(FEW, id="a")
    assert outcomes == [[], ack]
