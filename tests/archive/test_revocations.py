"""A token that is revoked during its restore changes neither the cluster nor the archive."""

import contextlib
import json

from moto.s3.models import S3Backend

import stratus
from archive.forecast import Forecast
from http_api.client import Client
from http_api.test_held_requests import send_after_revocation


def fill(location):
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.archive.set(location)
        Forecast(cluster)
        cluster.archive.wait()


def test_a_step_of_a_restore_that_is_held_back_has_no_effect(folder):
    fill(folder)
    with stratus.LocalCluster(2, threads=1) as cluster:
        admin = Client(cluster.nodes[0].url, cluster.token)

        def state():
            shown = admin.ok("GET", "/v1/archive")
            return shown["location"], shown["simulations"], sorted(folder.rglob("*"))

        for step, content in {"restore": {"location": str(folder)}, "restore/forecast": {}}.items():
            before, path, body = state(), f"/v1/archive/{step}", json.dumps(content).encode()
            for _ in range(3):
                send_after_revocation(admin, admin.grant("eve", "admin"), "POST", path, body)
            assert state() == before
            admin.ok("POST", path, content)
            assert state() != before


def test_a_token_that_is_revoked_while_the_catalog_is_read_does_not_take_the_archive(
    bucket, monkeypatch
):
    fill(bucket)
    get, put, written = S3Backend.get_object, S3Backend.put_object, []

    def revoke_and_get(backend, name, key, *arguments, **options):
        if "catalogs/" in key and cluster.tokens():
            cluster.revoke_token("eve")
        return get(backend, name, key, *arguments, **options)

    def note_and_put(backend, name, key, *arguments, **options):
        written.append(key)
        return put(backend, name, key, *arguments, **options)

    monkeypatch.setattr(S3Backend, "get_object", revoke_and_get)
    monkeypatch.setattr(S3Backend, "put_object", note_and_put)
    with stratus.LocalCluster(2, threads=1) as cluster:
        admin = Client(cluster.nodes[0].url, cluster.token)
        # A revoked token's connections are closed twice a second, which can hide a late change.
        for _ in range(3):
            eve = admin.grant("eve", "admin")
            with contextlib.suppress(ConnectionError):
                assert eve.send("POST", "/v1/archive/restore", {"location": bucket}).status == 401
        assert (admin.ok("GET", "/v1/archive")["location"], written) == (None, [])
