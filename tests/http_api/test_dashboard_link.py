"""The link that `stratus dashboard` prints only reads, and needs its secret."""

import signal
import subprocess
import sys
from urllib.parse import urlsplit

import pytest

from http_api.client import Client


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
