"""What the tests of the voters share: reading a node's advice, following it, and moving folders."""

import re
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest

import stratus
from cluster.cases import Case, eventually, nudging
from stratus.client.credential import Credential
from stratus.client.transport import Transport

CASE = Case((4, 20, 30))
DRAFTS = shutil.ignore_patterns("*.new")


def complaint(node):
    try:
        urllib.request.urlopen(node.url + "/v1/health", timeout=5, context=node._home.trust).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    return ""


def voting(cluster):
    addresses = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
    return [node for node in cluster.nodes if node.address in addresses]


def start(nodes):
    for node in nodes:
        node.start()


def cut_power(nodes):
    """Stops the nodes at one moment, so that none of them misses another."""
    for node in nodes:
        node.pause()
    for node in nodes:
        node.kill()


def await_demotion(cluster, silence, voters):
    """Calls `silence`, and waits until the leader has reduced the number of voters to `voters`."""

    def count_changes():
        logs = "".join(node.log.read_text() for node in cluster.nodes)
        return len(re.findall(rf"the voters have changed.* voters={voters}\b", logs))

    before = count_changes()
    silence()
    eventually(lambda: count_changes() > before)


def commit_and_cut_power(cluster):
    """Returns a simulation, and its state at iteration 3."""
    simulation = cluster.simulation("cycle", nudging(), CASE.initial)
    state = simulation.run(3).load()
    cut_power(cluster.nodes)
    return simulation, state


def waits_for(node, *gone, saying=""):
    """The voters' names and all that `node` says, once it waits for just those of `gone`."""

    def advice():
        said = complaint(node)
        missing = dict(re.findall(r"voter (\S+) at (\S+:\d+)", said))
        is_exact = sorted(missing.values()) == sorted(each.address for each in gone)
        return is_exact and saying in said and (list(missing), said)

    return eventually(advice, explain=lambda: f"{node} says: {complaint(node)}")


def declaration(node, *gone):
    """The code and the voters' names, once `node` offers to declare just those of `gone`."""
    offer = "declare-lost URL "
    voters, said = waits_for(node, *gone, saying=offer)
    return said.split(offer)[1].split()[0], *voters


def declare_lost(cluster, node, *arguments, gone=(), machines=None):
    """Runs the command with the true number of machines, and returns its complaint, if any."""
    command = [sys.executable, "-m", "stratus", "declare-lost", node.url, *arguments]
    command += ["--machines", str(machines or len({it.machine for it in cluster.nodes}))]
    command += ["--gone", *(it.machine for it in gone)] if gone else []
    done = subprocess.run([*command, "--cluster", cluster.dir], capture_output=True, text=True)
    assert bool(done.returncode) == bool(done.stderr)
    return done.stderr


def ask(cluster, node, method, path, content=None):
    transport = Transport([node.url], Credential.of(cluster.token), discover=False)
    return transport.json(method, path, content)


def await_frontier(cluster, *nodes):
    """Waits until these nodes know of all that is committed so far, and `members/` has that."""

    def saved():
        lines = (it.read_text().split() for it in (cluster.dir / "members").glob("frontier-*"))
        return max((int(words[2]) for words in lines if len(words) == 4), default=0)

    for node in nodes:
        # A listing is linearizable, so it brings the node up to date.
        ask(cluster, node, "GET", "/v1/simulations")
    newest = ask(cluster, nodes[0], "GET", "/v1/lost-voters")["index"]
    eventually(lambda: saved() >= newest)


def await_progress(cluster, node):
    """Waits until the folder of `node` notes all that is committed so far."""
    ask(cluster, node, "GET", "/v1/simulations")
    newest = ask(cluster, node, "GET", "/v1/lost-voters")["index"]
    eventually(lambda: int((node.dir / "progress").read_text()[17:33] or "0", 16) >= newest)


def copy_cluster_folder(cluster, to, *, with_members=False):
    """A cluster folder of its own for some node."""
    to.mkdir(0o700)
    for file in filter(Path.is_file, cluster.dir.iterdir()):
        shutil.copy(file, to)
    if with_members:
        shutil.copytree(cluster.dir / "members", to / "members", ignore=DRAFTS)
    return to


def assert_unavailable(cluster, node):
    with (
        pytest.raises(stratus.UnavailableError),
        stratus.connect(node.url, cluster.token, discover=False, timeout_s=3) as client,
    ):
        client.create_token("unconfirmed")


def wait_for_one_declaration(cluster, node, *gone):
    """Requires that the cluster waits for `gone` although every node runs, and ends the wait."""
    start(cluster.nodes)
    declared = declaration(node, *gone)
    assert_unavailable(cluster, node)
    assert not (refusal := declare_lost(cluster, node, *declared)), refusal
    cluster.wait()


def create_token_at(cluster, node, name):
    """The call cannot be repeated, so it must not go to a node that has just been stopped."""
    with stratus.connect(node.url, cluster.token, discover=False) as client:
        client.status()
        client.create_token(name)


def copy_folder(node, to):
    node.pause()
    shutil.copytree(node.dir, to, ignore=DRAFTS)
    node.resume()


def put_back(node, copy):
    node.wipe()
    shutil.copytree(copy, node.dir)


def goes_on_unaided(cluster, node, advice="declare-lost"):
    """Whether `node` confirms a change before its health check has `advice`."""

    def outcome():
        try:
            with stratus.connect(node.url, cluster.token, discover=False, timeout_s=3) as client:
                client.open("cycle").cancel()
        except stratus.UnavailableError:
            return advice in complaint(node) and "waits"
        return "goes on"

    return eventually(outcome, explain=lambda: complaint(node)) == "goes on"
