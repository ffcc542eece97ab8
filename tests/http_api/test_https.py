"""A node speaks HTTPS and nothing else."""

import contextlib
import json
import ssl
import subprocess

import pytest
import trustme

import stratus
from cluster.cases import eventually
from http_api.client import Client
from stratus import binary


@contextlib.contextmanager
def lone_node(folder, *arguments):
    """Founds a cluster of one node, and gives the URL that it announces."""
    subprocess.run([binary.path(), "init", folder], check=True)
    subprocess.run([binary.path(), "found", folder / "node"], check=True)
    command = [binary.path(), "run", "--cluster", folder, "--dir", folder / "node"]
    command += ["--listen", "127.0.0.1:0", "--log-format", "json", *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as node:
        try:
            yield next(line["url"] for line in map(json.loads, node.stderr) if "url" in line)
        finally:
            node.kill()


def log_in(url, folder, ca):
    trust = ssl.create_default_context(cafile=ca)
    trust.verify_flags |= ssl.VERIFY_X509_STRICT
    client = Client(url, (folder / "token").read_text().strip(), trust)
    eventually(lambda: client.send("GET", "/v1/health").status == 200)
    return client.ok("GET", "/v1/whoami")["name"]


def test_a_node_on_every_interface_has_a_certificate_from_its_own_cluster(tmp_path):
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    subprocess.run([binary.path(), "init", theirs], check=True)
    with lone_node(ours, "--http", "0.0.0.0:0", "--http-host", "localhost") as url:
        assert url.startswith("https://localhost:")
        assert log_in(url, ours, ours / "ca.pem") == "admin"
        with pytest.raises(ssl.SSLCertVerificationError):
            log_in(url, ours, theirs / "ca.pem")
        refusal = Client(url.replace("https", "http"), None).send("GET", "/v1/health")
        assert (refusal.status, b"only HTTPS" in refusal.body) == (400, True)


def test_the_opt_out_gives_plain_http_on_loopback_only(tmp_path, monkeypatch):
    monkeypatch.setenv("STRATUS_PLAIN_HTTP", "1")
    with stratus.LocalCluster(2, threads=1) as cluster:
        assert cluster.url.startswith("http:")
        assert Client(cluster.url, cluster.token).ok("GET", "/v1/whoami")["name"] == "admin"
    with lone_node(tmp_path, "--http", "0.0.0.0:0", "--http-host", "localhost") as url:
        assert url.startswith("https:")


@pytest.mark.parametrize(("host", "is_trusted"), [("a.lab.test", True), ("bank.test", False)])
def test_the_clusters_authority_vouches_only_for_its_own_domains(tmp_path, host, is_trusted):
    subprocess.run([binary.path(), "init", tmp_path, "--domain", "lab.test"], check=True)
    authority = trustme.CA.from_pem(*((tmp_path / it).read_bytes() for it in ("ca.pem", "ca.key")))
    authority.issue_cert(host).cert_chain_pems[0].write_to_path(tmp_path / "site.pem")
    verify = ["openssl", "verify", "-CAfile", "ca.pem", "site.pem"]
    assert (subprocess.run(verify, cwd=tmp_path).returncode == 0) == is_trusted
    with contextlib.ExitStack() as stack:
        if not is_trusted:
            # The node exits with its reason, which is not a line of its log.
            refusal = stack.enter_context(pytest.raises(json.JSONDecodeError))
        with lone_node(tmp_path, "--http", "127.0.0.1:0", "--http-host", host) as url:
            assert log_in(url.replace(host, "127.0.0.1"), tmp_path, tmp_path / "ca.pem") == "admin"
    assert is_trusted or "may not vouch" in refusal.value.doc


def test_a_node_shows_the_labs_certificate_if_it_is_given_one(tmp_path):
    lab = trustme.CA()
    issued, ca, chain, key = lab.issue_cert("127.0.0.1"), *(tmp_path / n for n in "abc")
    lab.cert_pem.write_to_path(ca)
    issued.cert_chain_pems[0].write_to_path(chain)
    issued.private_key_pem.write_to_path(key)
    arguments = ["--http", "127.0.0.1:0", "--tls-cert", chain, "--tls-key", key]
    with lone_node(tmp_path / "cluster", *arguments) as url:
        assert log_in(url, tmp_path / "cluster", ca) == "admin"
