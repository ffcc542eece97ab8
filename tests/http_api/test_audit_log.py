"""The log says who asked for each change, and other accounts can read nothing of a node's."""

import contextlib
import os
import time

import pytest

import stratus
from cluster.cases import eventually
from http_api.client import Client, definition


def wait_for_line(node, *words):
    deadline = time.monotonic() + 60
    while not any(all(it in line for it in words) for line in node.log.read_text().splitlines()):
        assert time.monotonic() < deadline, f"no line has {words}:\n{node.log.read_text()[-8000:]}"
        time.sleep(0.02)


def test_a_change_is_logged_with_its_outcome_though_its_client_hangs_up(cluster, admin):
    ada, node = admin.grant("ada", "write"), cluster.nodes[0]
    for path in (f"/v1/simulations/victim-{number}-" for number in range(3)):
        ada.ok("PUT", path, definition())
        request = f"DELETE {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {ada.token}\r\n"
        request += f"Stratus-Call: {path} 1 0\r\n\r\n"
        # Hang up a little later each time, until the deletion has taken effect.
        delay_s = 0.0002
        while (status := ada.send("GET", path).status) == 200:
            with Client(node.url, None).open_socket() as connection:
                connection.sendall(request.encode())
                time.sleep(delay_s := delay_s * 1.3)
        assert status == 404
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


def test_a_wrong_token_is_logged_though_its_client_hangs_up(cluster):
    node = cluster.nodes[1]
    with pytest.raises(stratus.AccessError):
        stratus.connect(node.url, "a-wrong-secret")
    wait_for_line(node, "/v1/nodes", "status=401")
    # An unknown token is refused only after a delay, so a guesser need not wait for that.
    guess = b"GET /v1/whoami HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer guess\r\n\r\n"

    def guess_and_look():
        with Client(node.url, None).open_socket() as connection:
            connection.sendall(guess)
            time.sleep(0.1)
        return "/v1/whoami" in node.log.read_text()

    eventually(guess_and_look, 60)


def test_a_change_cannot_hide_its_simulation_beyond_the_logged_part_of_its_path(admin):
    made = admin.ok("PUT", "/v1/simulations/padded", definition())
    assert admin.send("DELETE", f"/v1/simulations/~{made['id']:02000}").error == (400, "invalid")
    admin.ok("GET", "/v1/simulations/padded")


def test_a_change_is_logged_or_refused_however_far_the_log_is_behind(tmp_path):
    os.mkfifo(pipe := tmp_path / "log")

    def log_to_the_pipe(node):
        if node.index == 0:
            node.wrapper = ["sh", "-c", f'exec "$@" 2>"{pipe}"', "sh"]

    with (
        os.fdopen(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "rb", buffering=0) as ends,
        stratus.LocalCluster(2, threads=1, configure=log_to_the_pipe) as cluster,
    ):
        admin = Client(cluster.nodes[0].url, cluster.token)
        eve = admin.grant("eve", "write")
        cluster.set_limits("eve", requests_per_s=10**6)
        for name in "first", "second":
            eve.ok("PUT", f"/v1/simulations/{name}", definition())

        def flood(method, path, count):
            """Sends requests that are refused, each of which logs a kilobyte or two."""
            with contextlib.closing(eve.connect()) as link:
                for _ in range(count):
                    link.request(method, path, headers={"Authorization": f"Bearer {eve.token}"})
                    with link.getresponse() as answer:
                        answer.read()
                    if answer.status == 503:
                        return

        flood("GET", f"/v1/users/{'a' * 1000}/limits", 4500)
        eve.ok("DELETE", "/v1/simulations/first")
        flood("DELETE", f"/v1/tokens/{'a' * 1000}", 4000)
        assert b"cannot write its log" in eve.send("DELETE", "/v1/simulations/second").body
        admin.ok("DELETE", "/v1/tokens/eve")
        log = bytearray()
        eventually(lambda: log.extend(ends.read() or b"") or b"lines were dropped" in log, 120)
        outcomes = [line for line in log.splitlines() if b"DELETE" in line and b"=200" in line]
        assert [b"/first" in line for line in outcomes] == [True, False]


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


@pytest.mark.parametrize("name", ["records", "raft.redb", "epochs"])
def test_a_nodes_file_that_was_moved_to_another_disk_is_made_private(tmp_path, name):
    with stratus.LocalCluster(2, tmp_path / "cluster", threads=1) as cluster:
        link = cluster.nodes[0].dir / name
    moved = link.rename(tmp_path / name)
    moved.chmod(0o644)
    link.symlink_to(moved)
    with stratus.LocalCluster(2, tmp_path / "cluster", threads=1):
        assert moved.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("name", ["notes", "cluster-ca.pem", "raft.log"])
def test_a_link_in_a_nodes_folder_does_not_close_a_file_that_is_not_the_nodes(tmp_path, name):
    shared = tmp_path / "passwd"
    shared.touch()
    shared.chmod(0o644)
    with stratus.LocalCluster(2, tmp_path / "cluster", threads=1) as cluster:
        (cluster.nodes[0].dir / name).symlink_to(shared)
    with stratus.LocalCluster(2, tmp_path / "cluster", threads=1):
        assert shared.stat().st_mode & 0o777 == 0o644
