import itertools

import pytest

import stratus

_numbers = itertools.count()


@pytest.fixture(scope="session")
def cluster():
    """A healthy cluster that tests share. Tests that inject faults start their own."""
    with stratus.LocalCluster(nodes=4) as shared:
        yield shared
        assert all(node.running for node in shared.nodes)


@pytest.fixture
def name():
    """A simulation's name that no other test uses."""
    return f"test-{next(_numbers)}"
