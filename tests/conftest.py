"""Fixtures that several folders use."""

import pytest


@pytest.fixture
def unreleased(monkeypatch):
    """Lets this test, and the nodes and commands that it starts, reach the unreleased features."""
    monkeypatch.setenv("STRATUS_UNRELEASED", "1")
