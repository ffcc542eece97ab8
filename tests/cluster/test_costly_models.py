"""Models that would take a node's threads, memory or life, and the forecast beside them.

The slow steps here would take hours, so a wait that ends shows that they were stopped.
"""

import contextlib
import ctypes
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pytest

import stratus
from bench import costly_models
from bench.costly_models import SLOW_TURNS, spinning, spinning_state
from cluster.cases import eventually
from http_api.client import Client


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(nodes=3, threads=1, memory="1GiB") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def clean(cluster):
    yield
    for described in cluster.simulations():
        cluster.open(described["name"]).delete()


until = partial(eventually, period_s=0.02)


def running_steps(node) -> list[int]:
    """The ids of the node's step threads that are runnable."""
    found = []
    for stat in Path(f"/proc/{node.pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            if stat.read_text().split()[1:3] == ["(step)", "R"]:
                found.append(int(stat.parent.name))
    return found


def thread_in_a_long_step(node) -> int:
    """A runnable thread may still be waiting for a core, before its job. This one has computed."""
    process, first_seen_s = psutil.Process(node.pid), {}

    def has_computed(thread):
        return thread.user_time > first_seen_s.setdefault(thread.id, thread.user_time) + 0.1

    def found():
        running = running_steps(node)
        return [it.id for it in process.threads() if it.id in running and has_computed(it)]

    return until(found)[0]


def compilers(node) -> list[str]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            is_child = int(stat.read_text().rpartition(")")[2].split()[1]) == node.pid
            if is_child and "compile-model" in stat.with_name("cmdline").read_text():
                found.append(stat.parent.name)
    return found


def user(cluster, name):
    return stratus.connect(cluster.url, cluster.create_token(name, "write"))


def start_slow(cluster, owner, name, **options):
    slow = owner.simulation(name, spinning, spinning_state(SLOW_TURNS), **options)
    slow.run(1, wait=False)
    until(lambda: all(map(running_steps, cluster.nodes)))
    return slow


def restart(cluster, nodes):
    until(lambda: not any(node.running for node in nodes))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: node.start(), nodes))


@pytest.mark.parametrize("how", ["cancel", "delete", "revoke"])
def test_stopping_a_slow_model_frees_every_thread(cluster, name, how):
    slow = start_slow(cluster, user(cluster, name), name)
    if how == "revoke":
        cluster.revoke_token(name)
    else:
        getattr(slow, how)()
    until(lambda: not any(map(running_steps, cluster.nodes)))


@pytest.mark.parametrize("priority", [0, 1])
def test_a_slow_model_stops_neither_the_forecast_nor_another_user(cluster, name, priority):
    start_slow(cluster, user(cluster, name), name)
    initial = spinning_state(2)
    quick = cluster.simulation("quick", spinning, initial, priority=priority)
    quick.run(10)
    assert np.array_equal(quick.read().t, stratus.reference(spinning, initial, [], 10).t)


def test_steps_that_were_paused_give_the_same_bits(cluster, name):
    initial = spinning_state(5_000, side=256)
    paused = user(cluster, name).simulation(name, spinning, initial)
    forecast = cluster.simulation("forecast", spinning, spinning_state(1), priority=1)
    paused.run(2, wait=False)
    until(lambda: any(map(running_steps, cluster.nodes)) or paused.committed)
    forecast.run(20)
    paused.wait(2)
    assert np.array_equal(paused.read().t, stratus.reference(spinning, initial, [], 2).t)


@pytest.mark.parametrize("make", [costly_models.memory_to_compile, costly_models.time_to_compile])
def test_a_module_that_costs_too_much_to_compile_is_refused(cluster, name, make):
    client = Client(cluster.nodes[0].url, cluster.create_token(name, "write"))
    answer = client.send("PUT", f"/v1/simulations/{name}", {"shape": [9, 9], "model": make()})
    assert answer.error == (400, "invalid")
    assert "256 MiB or 8 s to compile" in answer.json["error"]["message"]
    assert not cluster.simulations()


def test_the_native_code_of_a_small_module_is_counted(cluster, name):
    def counted(node):
        metrics = Client(node.url, cluster.token).send("GET", "/metrics").body.decode()
        return int(re.findall(r'memory_bytes{use="kernels"} (\d+)', metrics)[0])

    client, path = Client(cluster.url, cluster.token), f"/v1/simulations/{name}"
    eventually(lambda: not any(map(counted, cluster.nodes)))
    client.ok("PUT", path, {"shape": [1, 1], "model": costly_models.large_native_code()})
    client.ok("PUT", f"{path}/pieces/0", bytes(16))
    client.run(path, 1)
    assert max(map(counted, cluster.nodes)) > 1_000_000


def test_a_compiler_holds_up_nobody_else_even_if_it_never_ends(cluster, name):
    node = cluster.nodes[0]
    client = Client(node.url, cluster.create_token(name, "write"))
    body = {"shape": [9, 9], "model": costly_models.time_to_compile()}
    with ThreadPoolExecutor() as pool:
        creating = pool.submit(client.send, "PUT", f"/v1/simulations/{name}", body)
        (compiler,) = map(int, until(lambda: compilers(node)))
        os.kill(compiler, signal.SIGSTOP)
        Client(node.url, cluster.token).simulation("other", until=2)
        with contextlib.suppress(ProcessLookupError):
            os.kill(compiler, signal.SIGKILL)
        # The node lets it continue, so on a slow machine it may have hit its limit first.
        assert creating.result().error in [(429, "busy"), (400, "invalid")]


def test_a_revocation_ends_the_compiling_of_its_tokens_models(cluster, name):
    node = cluster.nodes[0]
    client = Client(node.url, cluster.create_token(name, "write"))
    body = {"shape": [9, 9], "model": costly_models.time_to_compile()}
    with ThreadPoolExecutor() as pool:
        for number in range(3):
            pool.submit(client.send, "PUT", f"/v1/simulations/{name}-{number}", body)
        # A stopped compiler never reaches its limit, so only the node can end it.
        os.kill(int(until(lambda: compilers(node))[0]), signal.SIGSTOP)
        cluster.revoke_token(name)
        eventually(lambda: not compilers(node), 60)
    assert not cluster.simulations()


def first_compiler(node) -> int:
    """Looks without a pause, so as to find the child before it has read its module."""
    while True:
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{node.pid}/task").glob("*/children"):
                for child in children.read_text().split():
                    if "compile-model" in Path(f"/proc/{child}/cmdline").read_text():
                        return int(child)


def test_compilers_that_are_killed_for_a_moment_do_not_fail_a_simulation():
    with stratus.LocalCluster(nodes=3, threads=1) as own, ThreadPoolExecutor() as pool:
        sim = own.simulation("forecast", spinning, spinning_state(1))
        for node in own.nodes:
            node.stop()
            node.start()
            node.wait()
        running, killed = pool.submit(sim.run, 3, timeout_s=200), set()
        while not running.done() and len(killed) < 6:
            for node in own.nodes:
                with contextlib.suppress(OSError):
                    for children in Path(f"/proc/{node.pid}/task").glob("*/children"):
                        for child in map(int, children.read_text().split()):
                            os.kill(child, signal.SIGKILL)
                            killed.add(child)
        running.result()
        assert sim.committed == 3


def test_a_revocation_ends_a_compiler_that_has_not_read_its_module(cluster, name):
    node, body = cluster.nodes[0], {"shape": [9, 9], "model": costly_models.time_to_compile()}
    for user in (f"{name}-{attempt}" for attempt in range(10)):
        client = Client(node.url, cluster.create_token(user, "write"))
        with ThreadPoolExecutor() as pool:
            pool.submit(client.send, "PUT", f"/v1/simulations/{user}", body)
            os.kill(first_compiler(node), signal.SIGSTOP)
            cluster.revoke_token(user)
            eventually(lambda: not compilers(node), 60)


def test_a_revocation_ends_a_compiler_that_has_begun_its_answer(cluster, name):
    node, body = cluster.nodes[0], {"shape": [9, 9], "model": costly_models.time_to_compile()}
    client = Client(node.url, cluster.create_token(name, "write"))
    with ThreadPoolExecutor() as pool:
        pool.submit(client.send, "PUT", f"/v1/simulations/{name}", body)
        compiler = psutil.Process(first_compiler(node))
        until(lambda: compiler.cpu_times().user > 0.1)
        compiler.suspend()
        # The length of a frame whose content never comes.
        Path(f"/proc/{compiler.pid}/fd/1").write_bytes((100).to_bytes(4, "little"))
        cluster.revoke_token(name)
        eventually(lambda: not compilers(node), 60)


def test_a_step_that_would_exhaust_a_nodes_memory_is_refused(cluster, name):
    model = stratus.Model(
        state={f"f{n}": "f8" for n in range(32)},
        observation={"v": "f4"},
        transition={"w": stratus.Sum(2**-24)},
        reach=1,
        neighbours=90,
        lifetime=1,
    )

    @model.trigger
    def trigger(obs, state, emit):
        pass

    @model.aggregate
    def aggregate(cell, total):
        # A loop needs the sandbox, which copies the whole halo. The fast path reads it in place.
        for _ in range(int(cell.f1)):
            cell.f0 = 3.9 * cell.f0 * (1 - cell.f0)

    initial = {f"f{n}": np.zeros((24, 24, 24)) for n in range(32)}
    with pytest.raises(stratus.CapacityError, match="node has 768 MiB for all its work"):
        cluster.simulation(name, model, initial, periodic=True)


def test_a_simulation_that_keeps_crashing_nodes_fails_until_it_is_cleared(cluster, name):
    slow = start_slow(cluster, user(cluster, name), name)
    crashes = [signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS]
    steps = [thread_in_a_long_step(node) for node in cluster.nodes]
    # The nodes crash together, or the first crash could cancel the steps of the others.
    for node in cluster.nodes:
        os.kill(node.pid, signal.SIGSTOP)
    for node, step, crash in zip(cluster.nodes, steps, crashes, strict=True):
        ctypes.CDLL(None).tgkill(node.pid, step, crash)
    for node in cluster.nodes:
        os.kill(node.pid, signal.SIGCONT)
    restart(cluster, cluster.nodes)
    with pytest.raises(stratus.ModelError, match="crashed nodes 3 times"):
        slow.wait(1)
    until(lambda: not any(map(running_steps, cluster.nodes)))
    cluster.simulation("other", spinning, spinning_state(1)).run(2)

    with pytest.raises(stratus.AccessError):
        slow.clear_failure()
    cluster.open(name).clear_failure()
    until(lambda: any(map(running_steps, cluster.nodes)))


@pytest.mark.parametrize("kill", [signal.SIGKILL, signal.SIGABRT])
def test_nodes_that_are_killed_in_its_steps_do_not_fail_a_simulation(cluster, name, kill):
    slow = start_slow(cluster, cluster, name, priority=1)
    for _ in range(2):
        until(lambda: any(map(running_steps, cluster.nodes)))
        for node in cluster.nodes:
            os.kill(node.pid, kill)
        restart(cluster, cluster.nodes)
    assert slow.status()["status"] == "running"
