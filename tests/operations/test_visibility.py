"""What an operator can see: metrics with a read token, readers, and refusals in the log."""

import urllib.error
import urllib.request

import pytest

import stratus
from cluster.cases import Case, eventually, nudging


@pytest.fixture
def cluster():
    with stratus.LocalCluster(3, threads=1) as cluster:
        cluster.simulation("forecast", nudging(), Case().initial, priority=1, readers=["*"]).run(5)
        cluster.simulation("private", nudging(), Case().initial)
        yield cluster


def test_metrics_show_the_forecast_and_the_loss_of_the_leader(cluster):
    headers = {"Authorization": f"Bearer {cluster.create_token('prometheus', 'read')}"}

    def scrape():
        request = urllib.request.Request(f"{cluster.nodes[0].url}/metrics", headers=headers)
        with urllib.request.urlopen(request, context=cluster.storage_options["ssl"]) as response:
            return response.read().decode()

    eventually(lambda: 'stratus_simulation_committed{simulation="forecast"} 5' in scrape())
    assert "private" not in (healthy := scrape())
    assert "stratus_leader_reachable 1" in healthy
    assert f'stratus_build_info{{version="{stratus.__version__}"}} 1' in healthy
    for node in cluster.nodes[1:]:
        node.kill()
    assert [it for it in scrape().splitlines() if it[0] != "#"] == ["stratus_leader_reachable 0"]
    headers["Authorization"] = f"Bearer {cluster.token}"
    eventually(lambda: "stratus_leader_reachable 0" in scrape())
    assert 'stratus_nodes{status="up"} 0' in (leaderless := scrape())
    assert "stratus_lacking_copies" in healthy
    assert "stratus_lacking_copies" not in leaderless


def test_readers_can_be_changed_and_refusals_are_logged(cluster):
    ada = stratus.connect(cluster.url, cluster.create_token("ada"))
    cluster.open("private").set_readers("ada")
    shared = ada.open("private")
    with pytest.raises(stratus.AccessError):
        shared.set_readers("*")
    cluster.open("private").set_readers([])
    with pytest.raises(stratus.AccessError):
        shared.status()
    with pytest.raises(stratus.AccessError):
        ada.create_token("me", "admin")
    with pytest.raises(stratus.AccessError):
        stratus.connect(cluster.url, "stratus_guessed")
    lines = "".join(node.log.read_text() for node in cluster.nodes).splitlines()
    for words in ("/v1/tokens", "status=403"), ("method=GET", "status=403"), ("status=401",):
        assert any(all(word in line for word in words) for line in lines), words
    assert not any("stratus_guessed" in line for line in lines)


def test_a_script_runs_again_and_leaves_changed_readers_alone(cluster):
    cluster.open("forecast").set_readers("ada")
    again = cluster.simulation("forecast", nudging(), Case().initial, priority=1, readers=["*"])
    assert again.status()["readers"] == ["ada"]
    with pytest.raises(stratus.ConflictError, match="set_readers"):
        cluster.simulation("forecast", nudging(), Case().initial, readers=["bo"])


def test_a_run_behind_the_forecast_blames_no_healthy_node(cluster):
    initial = dict.fromkeys(Case().initial, 1)
    behind = cluster.simulation("behind", nudging(), initial, shape=(16, 256, 256))
    for sim in cluster.open("forecast"), behind:
        sim.run(10**6, wait=False)

    holdups = []

    def has_committed_twice():
        status = next(it for it in cluster.status()["simulations"] if it["name"] == "behind")
        holdups.extend(status["waiting_for"])
        return holdups and status["committed"] >= 2

    eventually(has_committed_twice)
    assert not [it for it in holdups if it["node"] is not None and "reported" not in it["reason"]]
