"""The options with which a command finds its cluster."""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from stratus.client.cluster import Cluster, connect, logged_in, transport_to
from stratus.client.credential import Credential
from stratus.client.transport import DEFAULT_TIMEOUT_S, Request, Transport
from stratus.client.trust import node_url, trusting
from stratus.errors import InvalidError, UnavailableError
from stratus.folder import ClusterFolder
from stratus.local import processes

DEFAULT_FOLDER = "stratus-cluster"
IMPATIENT_S = 20.0
BRIEF_S = 1.0

Command = Callable[..., Any]


def where(help: str) -> Callable[[Command], Command]:
    """The option that names a cluster."""
    return click.option(
        "--cluster",
        "--dir",
        "where",
        metavar="WHERE",
        default=DEFAULT_FOLDER,
        envvar="STRATUS_CLUSTER",
        show_default=True,
        show_envvar=True,
        help=help,
    )


def credentials(command: Command) -> Command:
    """Adds the options for the token and the certificate, which `log_in` takes."""
    ca = click.option("--ca", envvar="STRATUS_CA", help="The certificate to trust for HTTPS.")
    token = click.option(
        "--token-file",
        type=click.Path(path_type=Path),
        help="A file that holds your token.  [default: $STRATUS_TOKEN, or the folder's]",
    )
    return token(ca(command))


def log_in(
    where: str, token_file: Path | None, ca: str | None, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Cluster:
    """Connects as a command's options say."""
    return logged_in(transport(where, token_file, ca, timeout_s), where)


def transport(
    where: str, token_file: Path | None, ca: str | None, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Transport:
    """The transport that `log_in` uses."""
    token = token_file or os.environ.get("STRATUS_TOKEN")
    if _seems_stopped(where):
        # They may run in another container, so try briefly, but only where they prove themselves.
        if any(node_url(url).startswith("http:") for url in ClusterFolder(where).urls()):
            raise UnavailableError(f"The nodes of {where} are stopped. `stratus up` starts them.")
        connect(where, token, ca=ca, timeout_s=BRIEF_S).close()
    return transport_to(where, token, ca, timeout_s)


def one_node(url: str, where: str, token_file: Path | None, ca: str | None) -> Transport:
    """A transport to the node at `url` alone, which need not have a leader."""
    if not url.startswith(("http://", "https://")):
        raise InvalidError(f"A node's URL starts with http:// or https://, unlike {url}.")
    folder = ClusterFolder(where)
    credential = Credential.of(token_file or os.environ.get("STRATUS_TOKEN") or folder.token_file)
    trust = trusting(Path(ca or folder.ca))
    return Transport([url], credential, trust, IMPATIENT_S, discover=False)


def _seems_stopped(where: str) -> bool:
    if "://" in where:
        return False
    folder = ClusterFolder(where)
    return folder.read().get("founded", False) and not processes.recorded(folder)


def connected(timeout_s: float = IMPATIENT_S) -> Callable[[Command], Command]:
    """Gives a command a `Cluster` as its first argument."""

    def decorate(command: Command) -> Command:
        @where("A cluster folder, or a node's URL.")
        @credentials
        @functools.wraps(command)
        def run(where: str, token_file: Path | None, ca: str | None, **arguments: Any) -> Any:
            with log_in(where, token_file, ca, timeout_s) as cluster:
                return command(cluster, **arguments)

        return run

    return decorate


def patient(command: Command, probe: str = "/v1/simulations") -> Command:
    """As `connected`, for long requests. It still fails early if the cluster has no leader."""

    @functools.wraps(command)
    def run(cluster: Cluster, **arguments: Any) -> Any:
        cluster._transport.send(Request("GET", probe), IMPATIENT_S)
        return command(cluster, **arguments)

    return connected(DEFAULT_TIMEOUT_S)(run)
