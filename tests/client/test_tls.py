"""The client's own TLS, against a server that uses Python's."""

import contextlib
import os
import socket
import ssl
import threading
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from stratus import native
from stratus.client.trust import Trust


def self_signed(name="node", days=1):
    """A certificate and its key, as `openssl req -x509` makes them."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name.from_rfc4514_string("CN=node")
    dates = now - timedelta(2), now + timedelta(days)
    certificate = (
        x509.CertificateBuilder(subject, subject, key.public_key(), 1, *dates)
        .add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
        .sign(key, hashes.SHA256())
    )
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return certificate.public_bytes(Encoding.PEM).decode(), secret.decode()


def echoing(folder, identity, size, version=ssl.TLSVersion.TLSv1_3):
    """A socket whose other end returns the first `size` bytes, and then hangs up."""
    (folder / "identity").write_text("".join(identity))
    context, (near, far) = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.socketpair()
    context.load_cert_chain(folder / "identity")
    context.maximum_version = version

    def serve():
        with contextlib.suppress(OSError), context.wrap_socket(far, server_side=True) as secure:
            secure.sendall(secure.makefile("rb").read(size))

    threading.Thread(target=serve, daemon=True).start()
    return near


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("size", [1, 16385, 3_000_001])
def test_one_call_moves_a_whole_body(tmp_path, version, size):
    identity, sent, received = self_signed(), os.urandom(size), bytearray(size + 1)
    plain = echoing(tmp_path, identity, size, version)
    with Trust(identity[0], with_system=False).secure(plain, "node", 60) as secure:
        secure.sendall(sent)
        assert secure.recv_into(received, 0, socket.MSG_WAITALL) == size
    assert received[:size] == sent


@pytest.mark.parametrize(
    ("options", "is_given"), [({"name": "other"}, True), ({"days": -1}, True), ({}, False)]
)
def test_a_self_signed_certificate_must_be_given_and_in_date_and_for_the_host(
    tmp_path, options, is_given
):
    identity = self_signed(**options)
    trust = Trust((identity if is_given else self_signed())[0], with_system=False)
    with pytest.raises(native.UntrustedError):
        trust.secure(echoing(tmp_path, identity, 1), "node", 60)


def test_a_handshake_with_a_paused_node_times_out():
    near, far = socket.socketpair()
    with far, pytest.raises(TimeoutError):
        Trust(self_signed()[0], with_system=False).secure(near, "node", 0.05)
