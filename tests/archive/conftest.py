import logging

import pytest
from moto.server import ThreadedMotoServer

from archive.s3 import new_bucket


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def bucket(monkeypatch):
    """The URL of a prefix on a new S3 server. Nodes that start later inherit the credentials."""
    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    yield new_bucket("http://{}:{}".format(*server.get_host_and_port()), monkeypatch)
    server.stop()
