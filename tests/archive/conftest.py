import pytest

from archive.gateway import Gateway, serving
from archive.s3 import new_bucket


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def gateway():
    """What every request to `bucket` passes through."""
    return Gateway()


@pytest.fixture
def bucket(gateway, monkeypatch):
    """The URL of a prefix on a new S3 server. Nodes that start later inherit the credentials."""
    with serving(gateway) as endpoint:
        yield new_bucket(endpoint, monkeypatch)
