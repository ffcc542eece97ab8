"""Buckets on loopback, with made-up keys."""

import os
import subprocess
import urllib.error
import urllib.request
import uuid

import boto3
import pytest

from cluster.cases import eventually
from stratus.local import ports

KEY_ID, SECRET = "lab", "not-a-secret"


def new_bucket(endpoint, monkeypatch, **options):
    """The URL of a prefix in a new bucket. Nodes that start later inherit the endpoint and keys."""
    for key in [key for key in os.environ if key.startswith("AWS_")]:
        monkeypatch.delenv(key)
    variables = {"ACCESS_KEY_ID": KEY_ID, "SECRET_ACCESS_KEY": SECRET, "REGION": "us-east-1"}
    # A node that finds no keys must ask nobody but this server for them.
    variables |= {"ENDPOINT": endpoint, "METADATA_ENDPOINT": endpoint, "ALLOW_HTTP": "true"}
    variables |= {"CONFIG_FILE": os.devnull, "SHARED_CREDENTIALS_FILE": os.devnull}
    for key, value in (variables | {"EC2_METADATA_DISABLED": "true"}).items():
        monkeypatch.setenv(f"AWS_{key}", value)
    client(endpoint).create_bucket(Bucket=(name := uuid.uuid4().hex), **options)
    return f"s3://{name}/lab/archive"


def client(endpoint):
    keys = {"aws_access_key_id": KEY_ID, "aws_secret_access_key": SECRET}
    return boto3.client("s3", "us-east-1", endpoint_url=endpoint, **keys)


def upload(folder, url):
    """Copies a folder to the URL that `new_bucket` has last given."""
    s3, (name, prefix) = client(os.environ["AWS_ENDPOINT"]), url[len("s3://") :].split("/", 1)
    for path in (it for it in folder.rglob("*") if it.is_file()):
        s3.put_object(
            Bucket=name, Key=f"{prefix}/{path.relative_to(folder)}", Body=path.read_bytes()
        )


@pytest.fixture
def minio(tmp_path, monkeypatch):
    """A bucket with Object Lock, on a real S3 server. `minio` must be on the PATH."""
    (home := tmp_path / "minio").mkdir()
    address = f"127.0.0.1:{ports.claim(home, 1, ())[0]}"
    settings = {"ROOT_USER": KEY_ID, "ROOT_PASSWORD": SECRET}
    settings |= {"BROWSER": "off", "UPDATE": "off", "CALLHOME_ENABLE": "off"}
    env = {"PATH": os.environ["PATH"], "HOME": home} | {
        f"MINIO_{k}": v for k, v in settings.items()
    }

    def is_ready():
        assert server.poll() is None
        try:
            return urllib.request.urlopen(f"http://{address}/minio/health/cluster").close() is None
        except urllib.error.URLError:
            return False

    words = ["minio", "server", "--quiet", "--address", address, home / "data"]
    with subprocess.Popen(words, env=env) as server:
        try:
            eventually(is_ready)
            yield new_bucket(f"http://{address}", monkeypatch, ObjectLockEnabledForBucket=True)
        finally:
            server.kill()
