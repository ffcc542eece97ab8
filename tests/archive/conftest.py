import logging
import threading

import pytest
from werkzeug.serving import make_server

from archive.gateway import Gateway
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
    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    server = make_server("127.0.0.1", 0, gateway, threaded=True)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    yield new_bucket(f"http://127.0.0.1:{server.port}", monkeypatch)
    server.shutdown()
