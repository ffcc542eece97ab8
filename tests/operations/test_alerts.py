"""Each shipped alert fires when its fault is injected, and none fires on a healthy cluster."""

import datetime
import platform
import re
import signal
import time
from pathlib import Path

import numpy as np
import pytest

import stratus
from audit import hardware
from cluster.cases import Case, eventually, nudging
from cluster.test_https import install_certificate, secure  # noqa: F401
from cluster.voting import await_demotion
from operations.prometheus import ALERTS, Prometheus
from service.running import Service, bad_file

pytestmark = pytest.mark.alerts
CASE = Case()
#: The rule's deadline of 2 s, less one scrape interval. A shorter cycle can never look late.
PUNCTUAL_CYCLE_S = 1.5


@pytest.fixture
def cluster():
    with stratus.LocalCluster(4, threads=1, disk="200MB") as cluster:
        yield cluster


@pytest.fixture
def forecast(cluster):
    return cluster.simulation(
        "forecast", nudging(), CASE.initial, priority=1, readers=["prometheus"]
    )


@pytest.fixture
def prometheus(cluster, forecast, tmp_path):
    urls, token = [node.url for node in cluster.nodes], cluster.create_token("prometheus", "read")
    with Prometheus(tmp_path / "prometheus", urls, token, cluster.dir / "ca.pem") as prometheus:
        yield prometheus


def test_every_alert_has_a_test():
    tests = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    assert set(re.findall(r'await_alert\("(\w+)"\)', tests)) == ALERTS


def test_a_healthy_cluster_fires_nothing_until_its_cycles_stop(forecast, prometheus):
    late = []
    for cycle in range(10):
        forecast.observe(CASE.batch(cycle))
        due = time.time() + PUNCTUAL_CYCLE_S
        forecast.run(50 * cycle + 50)
        if (ended := time.time()) >= due:
            # The alert may last for one more scrape interval and one scrape timeout.
            late.append((due, ended + 1))
        time.sleep(3)
    assert prometheus.query("stratus:forecast_committed == 500")
    # On a busy machine a cycle can really miss its deadline, and then that alert is right.
    assert prometheus.ever_fired() <= {"StratusCycleLate"}
    for at in prometheus.firing_times("StratusCycleLate"):
        assert any(start <= at <= end for start, end in late)
    prometheus.await_alert("StratusCyclesStopped")


def test_a_cycle_that_does_not_end(forecast, prometheus):
    forecast.run(10**9, wait=False)
    prometheus.await_alert("StratusCycleLate")


def test_a_deleted_forecast(forecast, prometheus):
    eventually(lambda: prometheus.query("stratus:forecast_until"))
    forecast.delete()
    eventually(lambda: not prometheus.query("stratus:forecast_until"))
    prometheus.await_alert("StratusCyclesStopped")


def test_a_deleted_trial_is_no_stopped_forecast(forecast, prometheus):
    trial = forecast.fork(f"{forecast.name}:trial-1")
    label = f'simulation="{trial.name}"'
    eventually(lambda: prometheus.query(f"stratus:forecast_until{{{label}}}"))
    trial.delete()
    eventually(lambda: not prometheus.query(f"stratus:forecast_until{{{label}}}"))
    forecast.delete()
    eventually(lambda: not prometheus.query("stratus:forecast_until"))
    # The rule's time has now passed for both.
    eventually(lambda: not prometheus.query("max_over_time(stratus:forecast_until[15s])"))
    stopped = eventually(lambda: prometheus.query('ALERTS{alertname="StratusCyclesStopped"}'))
    assert trial.name not in str(stopped)


def test_a_failed_forecast(forecast, prometheus):
    forecast.observe(CASE.batch(0) | {"t": np.full(400, 1e30)})
    with pytest.raises(stratus.ModelError):
        forecast.run(1)
    prometheus.await_alert("StratusForecastFailed")
    forecast.set_aside([ack.id for ack in forecast.batches()])
    prometheus.await_alert("StratusBatchSetAside")


def test_a_flipped_bit(cluster, forecast, prometheus):
    eventually(lambda: len(prometheus.query("stratus_flipped_values_total")) == len(cluster.nodes))
    pattern = forecast.run(1).t.values[3, 14, 1:4].tobytes()
    assert sum(hardware.flip(node.pid, pattern) for node in cluster.nodes)
    forecast.run(2)
    prometheus.await_alert("StratusBitsFlipped")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
def test_a_machine_that_rounds_wrongly(cluster, prometheus):
    hardware.round_upwards(cluster.nodes[1].pid)
    prometheus.await_alert("StratusMachineFaulty")


def test_an_archive_that_is_away_and_then_taken(cluster, forecast, prometheus, tmp_path):
    (folder := tmp_path / "archive").mkdir()
    cluster.archive.set(folder)
    cluster.archive.wait()
    away = folder.rename(tmp_path / "away")
    forecast.run(1)
    prometheus.await_alert("StratusArchiveLagging")
    with stratus.LocalCluster(2, threads=1) as new:
        new.archive.restore(away.rename(folder), take_over=True)
    forecast.run(2)
    prometheus.await_alert("StratusArchiveLost")


def test_a_healthy_service_fires_nothing_until_each_of_its_faults(cluster, prometheus, tmp_path):
    (tmp_path / "archive").mkdir()
    cluster.archive.set(tmp_path / "archive")
    options = "--metrics", prometheus.service_address, "--notify", f"test ! -e {tmp_path}/broken"
    service = Service(cluster, tmp_path, "forecast", "--every", "2s", "--deadline", "8s", *options)
    with service:
        for number in range(70):
            service.deliver(f"{number}.parquet", CASE.batch(number))
            time.sleep(0.4)
        eventually(lambda: prometheus.query("stratus_cycle_cycles_total > 3"))
        # On a busy machine a cycle can really take longer than that rule's 2 s.
        assert prometheus.ever_fired() <= {"StratusCycleLate"}
        service.deliver("bad.parquet", bad_file(1))
        prometheus.await_alert("StratusFilesRejected")
        service.deliver("open-ended.csv", b"z,y,x,t\n0,0,0,1\n")
        prometheus.await_alert("StratusFilesWaiting")
        prometheus.await_alert("StratusNoObservations")
        (tmp_path / "broken").touch()
        prometheus.await_alert("StratusCommandFailing")
        (service.exports / "latest").unlink()
        (service.exports / "latest").mkdir()
        prometheus.await_alert("StratusExportsFailing")
        service.process.send_signal(signal.SIGSTOP)
        time.sleep(12)
        service.process.send_signal(signal.SIGCONT)
        prometheus.await_alert("StratusDeadlineMissed")
        service.inbox.rename(tmp_path / "away")
        prometheus.await_alert("StratusServiceWaiting")


def test_lost_nodes(cluster, prometheus):
    first, second, third, _ = cluster.nodes
    await_demotion(cluster, first.kill, voters=3)
    second.kill()
    prometheus.await_alert("StratusNodeOutOfService")
    prometheus.await_alert("StratusCopiesMissing")
    assert "StratusNoLeader" not in prometheus.ever_fired()
    third.kill()
    prometheus.await_alert("StratusNoLeader")
    assert prometheus.query('ALERTS{alertname="StratusNodeOutOfService", alertstate="firing"}')


def test_a_witness_that_is_lost(cluster, prometheus):
    cluster.add_node(witness=True).kill()
    prometheus.await_alert("StratusWitnessAbsent")


def test_disks_that_are_nearly_reserved(cluster, prometheus):
    with pytest.raises(stratus.CapacityError):  # noqa: PT012
        for number in range(1000):
            cluster.simulation(f"trial-{number}", nudging(), {"t": 0}, shape=(10, 300, 300))
    prometheus.await_alert("StratusDiskSpaceLow")


def test_a_forecast_that_prometheus_may_not_read(forecast, prometheus):
    forecast.set_readers([])
    prometheus.await_alert("StratusForecastUnwatched")


def test_a_certificate_that_expires_soon(secure, tmp_path):  # noqa: F811
    url, token, ca, lab = secure
    with Prometheus(tmp_path / "prometheus", [url], token, ca) as prometheus:
        assert not prometheus.query("stratus_certificate_expiry_seconds - time() < 14 * 86400")
        soon = datetime.datetime.now() + datetime.timedelta(days=5)
        install_certificate(lab.issue_cert("127.0.0.1", not_after=soon), tmp_path)
        prometheus.await_alert("StratusCertificateExpiring")
