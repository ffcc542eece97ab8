"""The log says who asked for each change, and other accounts can read nothing of a node's."""

import os
import socket
import time

import stratus
from http_api.client import Client, definition


def wait_for_line(node, *words):
    deadline = time.monotonic() + 60
    while not any(all(it in line for it in words) for line in node.log.read_text().splitlines()):
        assert time.monotonic() < deadline, f"no line has {words}"
        time.sleep(0.02)


def test_a_change_is_logged_with_its_outcome_though_its_client_hangs_up(cluster, admin):
    ada, node = admin.grant("ada", "write"), cluster.nodes[0]
    for path in (f"/v1/simulations/victim-{number}-" for number in range(3)):
        ada.ok("PUT", path, definition())
        request = f"DELETE {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {ada.token}\r\n\r\n"
        # Hang up a little later each time, until the deletion has taken effect.
        delay_s = 0.0002
        while ada.send("GET", path).status == 200:
            with socket.create_connection(("127.0.0.1", node.http_port)) as connection:
                connection.sendall(request.encode())
                time.sleep(delay_s := delay_s * 1.3)
        wait_for_line(node, '"ada"', "DELETE", path, "status=200")


def test_refusals_are_logged_and_secrets_are_not(cluster, admin):
    eve, node = admin.grant("eve", "write"), cluster.nodes[0]
    admin.ok("PUT", "/v1/simulations/private", definition())
    assert eve.send("POST", "/v1/tokens", {"name": "me", "role": "admin"}).status == 403
    assert eve.send("GET", "/v1/simulations/private").status == 403
    assert Client(node.url, "a-wrong-secret").send("GET", "/v1/status").status == 401
    wait_for_line(node, '"eve"', "/v1/tokens", "status=403")
    wait_for_line(node, '"eve"', "/v1/simulations/private", "status=403")
    wait_for_line(node, "/v1/status", "status=401")
    assert not any(secret in node.log.read_text() for secret in (eve.token, "a-wrong-secret"))


def test_a_nodes_files_are_private_even_if_they_were_not_before(tmp_path):
    def own_files(cluster):
        folders = [node.dir for node in cluster.nodes]
        logs = [node.log for node in cluster.nodes]
        return [*folders, *logs, *(path for folder in folders for path in folder.iterdir())]

    umask = os.umask(0o022)
    try:
        for _ in range(2):
            with stratus.LocalCluster(3, tmp_path / "cluster", threads=1) as cluster:
                pass
            assert [path for path in own_files(cluster) if path.stat().st_mode & 0o077] == []
            for path in own_files(cluster):
                path.chmod(0o755)
    finally:
        os.umask(umask)
