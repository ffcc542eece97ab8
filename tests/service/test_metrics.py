"""The service shows its metrics only to those to whom the cluster shows the simulation's."""

import http.client
import ssl
import subprocess

import numpy as np
import pytest

from cluster.cases import eventually, nudging
from service.running import CASE, Service, inputs
from stratus import AccessError, connect
from stratus.client.transport import Request
from stratus.local import ports
from stratus.service.metrics_server import Viewers

CERTIFICATE = (
    "openssl req -x509 -newkey ed25519 -nodes -subj /CN=cycle -keyout key -out certificate"
)


@pytest.mark.parametrize("has_tls", [False, True])
def test_metrics_need_a_token_that_may_see_the_simulation(cluster, name, tmp_path, has_tls):
    def get(token):
        connection = http.client.HTTPConnection(address)
        if has_tls:
            context = ssl.create_default_context(cafile=tmp_path / "certificate")
            connection = http.client.HTTPSConnection(address, context=context)
        connection.request(
            "GET", "/metrics", headers=token and {"Authorization": f"Bearer {token}"}
        )
        return b"stratus_cycle" in connection.getresponse().read()

    address = f"127.0.0.1:{ports.claim(tmp_path, 1, ())[0]}"
    options = ["--every", "1s", "--reader", f"{name}-ada", "--metrics", address]
    if has_tls:
        words = [*CERTIFICATE.split(), "-addext", "subjectAltName=IP:127.0.0.1"]
        subprocess.run(words, cwd=tmp_path, check=True)
        both = "".join((tmp_path / it).read_text() for it in ("key", "certificate"))
        (tmp_path / "both.pem").write_text(both)
        options += ["--metrics-tls", tmp_path / "both.pem"]
    ada, bo = (cluster.create_token(f"{name}-{user}", "read") for user in ("ada", "bo"))
    with Service(cluster, tmp_path, name, *options) as service:
        eventually((service.exports / "latest").exists)
        eventually(lambda: get(ada))
        assert not any(map(get, [{}, "wrong", bo]))
        cluster.revoke_token(f"{name}-ada")
        eventually(lambda: not get(ada))


def test_tokens_cross_no_network_unencrypted(cluster, name, tmp_path):
    with pytest.raises(AssertionError, match="--metrics-tls"):
        Service(cluster, tmp_path, name, "--every", "1s").run(
            "--metrics", "0.0.0.0:0", "--until", 1
        )


@pytest.mark.parametrize("readers", [(), ("--reader", "ada")])
def test_only_prometheus_sees_a_forecasts_progress_unless_readers_are_named(
    cluster, name, tmp_path, readers
):
    def is_shown(viewer):
        return f'"{name}"'.encode() in viewer._transport.send(Request("GET", "/metrics"))[1]

    Service(cluster, tmp_path, name, "--every", "1s", *readers).run("--until", 1)
    tokens = (cluster.create_token(it, "read") for it in (name, f"prometheus:{name}"))
    with connect(cluster.dir, next(tokens)) as other, connect(cluster.dir, next(tokens)) as monitor:
        eventually(lambda: is_shown(cluster))
        assert (is_shown(other), is_shown(monitor)) == (False, not readers)
        with pytest.raises(AccessError):
            monitor.open(name)


def test_a_late_cycle_in_which_a_file_is_set_aside_is_shown_as_late(cluster, name, tmp_path):
    def counts():
        connection = http.client.HTTPConnection(address)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        lines = connection.getresponse().read().decode().splitlines()
        shown = dict(it.split() for it in lines if it[0] != "#")
        return [shown.get(f"stratus_cycle_{it}_total") for it in ("cycles", "missed_deadlines")]

    address, token = (
        f"127.0.0.1:{ports.claim(tmp_path, 1, ())[0]}",
        cluster.create_token(name, "read"),
    )
    options = ["--every", "3650d", "--renamed", "--reader", name]
    with Service(cluster, tmp_path, name, *options) as service:
        service.deliver("odd.parquet", CASE.batch(0) | {"t": np.full(400, 1e30)})
        service.await_file("odd.parquet")
    # This command keeps the service up after its only cycle.
    wait = "while kill -0 $PPID; do sleep 0.1; done"
    service.command += ["--every", "1s", "--deadline", "0.001s", "--until", "1", "--notify", wait]
    service.command += ["--metrics", address]
    with service:
        (analysis,) = eventually(service.analyses)
        assert [ack.is_set_aside for ack in inputs(analysis)] == [True]
        eventually(lambda: counts() == ["1.0", "1.0"])


def test_the_name_forecast_admits_no_stranger(cluster, name):
    cluster.simulation("forecast", nudging(), CASE.initial, readers=[f"{name}-ada"])
    viewers = Viewers(lambda token: connect(cluster.dir, token), "forecast")
    ada, bo = (cluster.create_token(f"{name}-{user}", "read") for user in ("ada", "bo"))
    eventually(lambda: viewers.admits(ada))
    assert not viewers.admits(bo)
