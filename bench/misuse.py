"""What the careless users of the `shared` scenario do.

Each case takes as much of some resource as it can, calls `hold` to keep it for a while, and then
releases it. A case raises an error if the cluster did not enforce its limits.
"""

import http.client
import json
import select
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import stratus
from bench import costly_models
from bench.costly_models import SLOW_TURNS, spinning, spinning_state
from stratus.client.connections import connection_to

#: Far more than a user's quota.
_MAX_FORKS = 1000
_FORKS_AT_ONCE = 25
_EMPTY_SIDE_POWERS = range(8, 19)
_UPLOADS_PER_NODE = 32
_MAX_UPLOAD_NODES = 8

Hold = Callable[[], object]


class NotRefusedError(Exception):
    """The cluster accepted what it should have refused."""


def slow_model(cluster: stratus.Cluster, name: str, hold: Hold) -> None:
    """Runs a model whose steps would each take hours, and cancels it."""
    with _slow(cluster, name) as sim:
        hold()
        sim.cancel()


def slow_sweep(cluster: stratus.Cluster, name: str, hold: Hold) -> None:
    """Runs four models like `slow_model` at once, and deletes them while they run."""
    with ExitStack() as stack:
        for number in range(4):
            stack.enter_context(_slow(cluster, f"{name}-{number}"))
        hold()


def oversized_definitions(cluster: stratus.Cluster, name: str, hold: Hold) -> None:
    """Submits two modules that are too costly to compile, and a very long list of readers."""
    for definition in (
        {"model": costly_models.memory_to_compile()},
        {"model": spinning.compile(2).to_json(), "readers": [f"u{n}" for n in range(100_000)]},
        {"model": costly_models.time_to_compile()},
    ):
        with closing(_connect(cluster, cluster.url)) as connection:
            body = json.dumps({"shape": [128, 128], **definition})
            connection.request("PUT", f"/v1/simulations/{name}", body, cluster._transport.headers)
            if (status := connection.getresponse().status) not in (400, 413):
                raise NotRefusedError(f"an oversized definition got status {status}")


def greedy_simulations(cluster: stratus.Cluster, name: str, hold: Hold) -> None:
    """Forks until it is refused, and then reserves disk with simulations that it never loads."""
    first = cluster.simulation(name, spinning, spinning_state(0, side=2), progress=False)
    model, made = spinning.compile(2).to_json(), [first.status()["id"]]

    def make(method: str, path: str, body: dict) -> None:
        made.append(cluster._transport.json(method, f"/v1/simulations/{path}", body)["id"])

    def fork(number: int) -> None:
        make("POST", f"{first.name}/fork", {"name": f"{name}-{number}"})

    def delete_one(sim_id: int) -> None:
        # The client repeats a slow request, and the repeat finds the simulation already deleted.
        with suppress(stratus.NotFoundError, stratus.ExpiredError):
            cluster._transport.change("DELETE", f"/v1/simulations/~{sim_id}")

    def delete(count: int) -> None:
        with ThreadPoolExecutor(_FORKS_AT_ONCE) as pool:
            list(pool.map(delete_one, [made.pop() for _ in range(count)]))

    try:
        with _until_refused("forks"), ThreadPoolExecutor(_FORKS_AT_ONCE) as pool:
            list(pool.map(fork, range(_MAX_FORKS)))
        delete(len(_EMPTY_SIDE_POWERS))
        with _until_refused("empty simulations"):
            for power in _EMPTY_SIDE_POWERS:
                make("PUT", f"{name}-empty-{power}", {"shape": [1 << power] * 2, "model": model})
        hold()
    finally:
        delete(len(made))


def greedy_uploads(cluster: stratus.Cluster, name: str, hold: Hold) -> None:
    """Begins large uploads at several nodes, and never sends their bodies."""
    headers = {**cluster._transport.headers, "Content-Length": str(16 << 20)}
    urls = [node["url"] for node in cluster.status()["nodes"][:_MAX_UPLOAD_NODES]]
    with ExitStack() as stack:
        answers = select.poll()
        for url in urls * _UPLOADS_PER_NODE:
            connection = stack.enter_context(closing(_connect(cluster, url)))
            connection.request("PUT", f"/v1/simulations/{name}", headers=headers)
            answers.register(connection.sock, select.POLLIN)
        if not answers.poll(20_000):
            raise NotRefusedError("one user holds every upload of a node")
        hold()


CASES = (slow_model, slow_sweep, oversized_definitions, greedy_simulations, greedy_uploads)


@contextmanager
def _slow(cluster: stratus.Cluster, name: str) -> Iterator[stratus.Simulation]:
    sim = cluster.simulation(name, spinning, spinning_state(SLOW_TURNS), progress=False)
    try:
        sim.run(1, wait=False)
        yield sim
    finally:
        sim.delete()


@contextmanager
def _until_refused(what: str) -> Iterator[None]:
    try:
        yield
    except stratus.CapacityError:
        return
    raise NotRefusedError(f"no limit stopped the {what}")


def _connect(cluster: stratus.Cluster, url: str) -> http.client.HTTPConnection:
    return connection_to(url, cluster._transport.trust, timeout_s=600)
