"""The link that `stratus dashboard` prints only reads, and needs its secret."""

import json
import signal
import subprocess
import sys
from unittest.mock import Mock, call
from urllib.parse import urlsplit

import pytest

from http_api.client import Client
from stratus.client import dashboard
from stratus.client.connections import Answer
from stratus.client.transport import Request
from stratus.errors import UnavailableError


def test_the_link_shows_the_cluster_changes_nothing_and_ends_with_its_command(cluster):
    command = [sys.executable, "-m", "stratus", "dashboard", "--cluster", cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as relay:
        try:
            link = relay.stdout.readline().strip()
            browser, root = Client(link, None), urlsplit(link).path
            assert "default-src" in browser.send("GET", root).headers["Content-Security-Policy"]
            assert len(browser.ok("GET", f"{root}v1/status")["nodes"]) == 3
            assert browser.send("POST", f"{root}v1/tokens").status == 403
            for guess in "/v1/status", "/relay/guess/v1/status":
                assert browser.send("GET", guess).status == 403
        finally:
            relay.send_signal(signal.SIGTERM)
    with pytest.raises(ConnectionRefusedError):
        browser.send("GET", root)


@pytest.mark.parametrize(("leaders", "shown"), [([2], 2), ([None, 2], 2), ([None], None)])
def test_a_link_asks_a_second_node_before_it_says_that_there_is_no_leader(leaders, shown):
    answers = [
        (f"node-{node}", Answer(200, json.dumps({"leader": leader}).encode()))
        for node, leader in enumerate(leaders)
    ]
    transport = Mock(**{"exchange.side_effect": [*answers, UnavailableError("silence")]})
    answer = dashboard.ask(transport, Request("GET", "/v1/status"))
    assert json.loads(answer.body)["leader"] == shown
    assert transport.endpoints.avoid.mock_calls == [call("node-0")] * (leaders[0] is None)
