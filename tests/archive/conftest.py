import logging
import os
import uuid

import boto3
import pytest
from moto.server import ThreadedMotoServer


@pytest.fixture(scope="module", autouse=True)
def unreleased():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("STRATUS_UNRELEASED", "1")
        yield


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
    endpoint, name = "http://{}:{}".format(*server.get_host_and_port()), uuid.uuid4().hex
    for key in [key for key in os.environ if key.startswith("AWS_")]:
        monkeypatch.delenv(key)
    variables = {"ACCESS_KEY_ID": "lab", "SECRET_ACCESS_KEY": "secret", "REGION": "us-east-1"}
    for key, value in (variables | {"ENDPOINT": endpoint, "ALLOW_HTTP": "true"}).items():
        monkeypatch.setenv(f"AWS_{key}", value)
    keys = {"aws_access_key_id": "lab", "aws_secret_access_key": "secret"}
    boto3.client("s3", "us-east-1", endpoint_url=endpoint, **keys).create_bucket(Bucket=name)
    yield f"s3://{name}/lab/archive"
    server.stop()
