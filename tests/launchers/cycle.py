"""The storm cycle that each launcher must carry through its faults."""

import contextlib
import http.client

import psutil

import stratus
from cluster.cases import assert_same_bits, eventually
from http_api.client import Client
from stratus.synthetic import SyntheticStorm

STORM = SyntheticStorm(shape=(20, 90, 140), observations=60_000, seed=3, batch_rows=20_000)
INITIAL = STORM.initial(*(slice(0, length) for length in STORM.shape))


def start(cluster):
    simulation = cluster.simulation("storm", stratus.models.storm, INITIAL)
    simulation.ingest((f"radar-{n}", STORM.batch(0, n)) for n in range(STORM.batches))
    simulation.run(until=10)
    return simulation


def finish(simulation):
    simulation.run(until=50)
    batches = [(1, STORM.batch(0, n)) for n in range(STORM.batches)]
    expected = stratus.reference(stratus.models.storm, INITIAL, batches, until=50)
    assert_same_bits(simulation.read(50), expected)


def nodes_in(scratch):
    """The node processes that keep their data under `scratch`, by machine."""
    found = {}
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if "--machine" in words and any(word.startswith(str(scratch)) for word in words):
            found[words[words.index("--machine") + 1]] = process
    return found


def crash_and_await_return(cluster, scratch, machine, victim=lambda node: node):
    before = nodes_in(scratch)[machine]
    victim(before).kill()
    eventually(lambda: nodes_in(scratch).get(machine, before) != before)
    eventually(lambda: machine in machines(cluster, "up"))
    # "up" may still describe the process that died. Only the node itself knows that it is back.
    (url,) = (node["url"] for node in cluster.status()["nodes"] if node["machine"] == machine)
    assert url.startswith("https:")
    trust = cluster.storage_options.get("ssl")
    eventually(lambda: is_healthy(Client(url, None, trust)))


def is_healthy(node):
    with contextlib.suppress(OSError, http.client.HTTPException):
        return node.send("GET", "/v1/health").status == 200


def machines(cluster, status):
    return {node["machine"] for node in cluster.status()["nodes"] if node["status"] == status}


def kill_tree(*pids):
    """Kills these processes and their descendants, as a power cut would."""
    roots = [psutil.Process(pid) for pid in pids]
    doomed = roots + [child for root in roots for child in root.children(recursive=True)]
    for act in psutil.Process.suspend, psutil.Process.kill:
        for process in doomed:
            with contextlib.suppress(psutil.NoSuchProcess):
                act(process)
