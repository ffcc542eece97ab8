"""Commands refuse what is ambiguous, and users' text cannot pass for the system's."""

import pytest
from click.testing import CliRunner

import stratus
from cluster import voting
from cluster.cases import eventually
from stratus.cli import nodes
from stratus.local import node as local_node


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(3, machines=["1", "0", "c"], threads=1) as cluster:
        yield cluster


def run(command, *words):
    return CliRunner().invoke(command, [*map(str, words)], catch_exceptions=False)


def test_a_name_of_both_a_node_and_another_machine_is_refused(cluster):
    for command in nodes.drain, nodes.remove:
        with pytest.raises(stratus.InvalidError, match="--by machine"):
            run(command, "0", "--cluster", cluster.dir)
    assert nodes._named(cluster, "0", "id") == [cluster.nodes[0].id]
    assert nodes._named(cluster, "0", "machine") == [cluster.nodes[1].id]


def test_init_adds_no_url_to_a_local_clusters_folder(cluster):
    before = (cluster.dir / "nodes.json").read_text()
    with pytest.raises(stratus.InvalidError, match="local cluster"):
        run(nodes.init, cluster.dir, "--url", cluster.url.replace("127.0.0.1", "localhost"))
    assert (cluster.dir / "nodes.json").read_text() == before


def test_a_models_message_stays_quoted_on_one_line_of_the_log(cluster):
    model = stratus.Model(
        state={"t": "f4"}, observation={"t": "f4"}, transition={"t": stratus.Sum()}
    )

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), t=obs.t)

    @model.aggregate
    def aggregate(cell, total):
        if cell.t > 1:
            raise ValueError("too warm\nforged line")
        cell.t += total.t + 1

    with pytest.raises(stratus.ModelError):
        cluster.simulation("loud", model, {"t": 0}, shape=(4,)).run(3)

    def forged():
        lines = "".join(node.log.read_text() for node in cluster.nodes).splitlines()
        return [line for line in lines if "forged line" in line]

    assert all('reason="' in line for line in eventually(forged))


def test_a_wait_for_a_node_says_what_the_cluster_needs(monkeypatch, caplog):
    with stratus.LocalCluster(2, threads=1) as cluster:
        emptied, other = cluster.nodes
        voting.cut_power(cluster.nodes)
        emptied.wipe()
        voting.start(cluster.nodes)
        voting.declaration(other, emptied)
        monkeypatch.setattr(local_node, "SILENT_WAIT_S", 0)
        monkeypatch.setattr(local_node, "JOIN_TIMEOUT_S", 0.5)

        def is_advised():
            with pytest.raises(stratus.LaunchError) as failure:
                cluster.wait()
            return "declare-lost" in str(failure.value) and "declare-lost" in caplog.text

        eventually(is_advised)
