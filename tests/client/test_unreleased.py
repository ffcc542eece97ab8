"""The archive, the rescue and the cycling service cannot be reached without their switch."""

import subprocess
import sys

import pytest

import stratus
from stratus.client.credential import Credential
from stratus.client.transport import Transport


@pytest.mark.parametrize("is_on", [False, True])
def test_unreleased_commands_and_methods_need_the_switch(monkeypatch, is_on):
    monkeypatch.setenv("STRATUS_UNRELEASED", str(int(is_on)))
    listing = subprocess.check_output([sys.executable, "-m", "stratus", "--help"], text=True)
    assert [f"  {it} " in listing for it in ("archive", "cycle", "rescue")] == [is_on] * 3
    assert hasattr(stratus.Cluster(Transport([], Credential.of("token"))), "archive") == is_on
