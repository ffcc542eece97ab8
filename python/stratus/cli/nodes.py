"""Commands that start, stop and show nodes."""

import contextlib
import ipaddress
import json
import os
import threading
from typing import Any
from urllib.parse import urlsplit

import click

from stratus import binary
from stratus.cli import archive, login
from stratus.cli.declare_lost import declare_lost
from stratus.client.cluster import Cluster
from stratus.errors import InvalidError, NotFoundError
from stratus.folder import ClusterFolder, read_json, write_json
from stratus.status import render

#: A commit needs two machines, so a smaller cluster would refuse every job.
TWO_OR_MORE = click.IntRange(min=2)
_by = click.option(
    "--by", type=click.Choice(["id", "machine"]), help="Needed if a machine's label is a node's id."
)


@click.command()
@click.option("--nodes", "-n", type=TWO_OR_MORE, help="How many.  [default: as before, or 4]")
@click.option(
    "--machines", type=TWO_OR_MORE, help="Machines to simulate.  [default: one for each node]"
)
@click.option("--racks", type=int, help="Racks to simulate.  [default: as before, or none]")
@click.option("--witness", is_flag=True, help="Add a node that only votes, for two racks.")
@login.where("The cluster folder. On the same one, the cluster comes back with its data.")
@click.option(
    "--threads", type=int, help="For each node.  [default: as before, or 1.5 equal shares]"
)
@click.option(
    "--memory", metavar="BYTES", help="For each node, such as 4GiB.  [default: as before]"
)
@click.option("--disk", metavar="BYTES", help="For each node, such as 20GB.  [default: as before]")
def up(
    nodes: int | None,
    machines: int | None,
    racks: int | None,
    witness: bool,
    where: str,
    threads: int | None,
    memory: str | None,
    disk: str | None,
) -> None:
    """Start a local cluster, and leave it running.

    The folder's limits.json keeps --threads, --memory and --disk. Delete it for equal shares.
    """
    from stratus.local import LocalCluster

    kept = ClusterFolder(where).path / "limits.json"
    given: dict[str, Any] = {"threads": threads, "memory": memory, "disk": disk}
    limits = read_json(kept, {}) | {name: it for name, it in given.items() if it is not None}
    cluster = LocalCluster(nodes, where, machines, racks=racks, witness=witness, **limits)
    write_json(kept, limits)
    url, labels = cluster.url, {node.machine for node in cluster.nodes}
    cluster.detach()
    option = "" if where == login.DEFAULT_FOLDER else f" --dir {where}"
    click.echo(
        f"{len(cluster.nodes)} nodes are up, on loopback only. Their {len(labels)} machines are "
        "simulated: all copies share this disk.\n"
        f"  one node    {url}\n"
        f"  to watch    stratus dashboard{option}\n"
        f"  in Python   stratus.connect({where!r})\n"
        f"  to stop     stratus down{option}"
    )


@click.command()
@login.where("The cluster folder.")
def down(where: str) -> None:
    """Stop a local cluster. Its data stays in its folder."""
    from stratus.local import stop

    if not ClusterFolder(where).urls():
        raise InvalidError(f"There is no cluster in {where}. Name its folder with --dir.")
    stopped = stop(where)
    click.echo(f"Stopped {stopped} nodes." if stopped else "No local node was running.")


@click.command(add_help_option=False, context_settings={"ignore_unknown_options": True})
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def node(arguments: tuple[str, ...]) -> None:
    """Run one node on this host, in the foreground."""
    program = str(binary.path())
    os.execv(program, [program, "run", *arguments])


@click.command(add_help_option=False, context_settings={"ignore_unknown_options": True})
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def found(arguments: tuple[str, ...]) -> None:
    """Let one node start a new cluster, once."""
    program = str(binary.path())
    os.execv(program, [program, "found", *arguments])


@click.command(add_help_option=False, context_settings={"ignore_unknown_options": True})
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def restore(arguments: tuple[str, ...]) -> None:
    """Copy a node's folder back from a backup, and mark it. Or restore an --archive."""
    if "--archive" in arguments:
        archive.restore([it for it in arguments if it != "--archive"], "stratus archive restore")
    program = str(binary.path())
    os.execv(program, [program, "restore", *arguments])


@click.command()
@click.argument("folder")
@click.option("--url", "urls", multiple=True, help="A node's URL, for clients of this folder.")
@click.option("--domain", "domains", multiple=True, help="The domain of the nodes' host names.")
def init(folder: str, urls: tuple[str, ...], domains: tuple[str, ...]) -> None:
    """Make the cluster folder that `stratus node` needs. Its secrets are never replaced."""
    made = ClusterFolder(folder)
    made.init([*domains, *filter(None, map(_host_name, urls))])
    with made.locked():
        if new := [url for url in urls if url not in made.urls()]:
            record = made.read()
            if "founded" in record:
                raise InvalidError(f"{made.path} is a local cluster's, which lists its own URLs.")
            made.write(record | {"nodes": record["nodes"] + [{"url": url} for url in new]})
    click.echo(f"{made.path} is ready. Copy it to each host, and keep it secret.")


@click.command()
@click.option("--json", "as_json", is_flag=True, help="Everything, with each node's counters.")
@click.option("--all", "every_node", is_flag=True, help="List every node of a large cluster.")
@login.connected()
def status(cluster: Cluster, as_json: bool, every_node: bool) -> None:
    """Show nodes, simulations, and what holds up each commit."""
    now = cluster.status()
    click.echo(json.dumps(now, indent=2) if as_json else render(now, every_node=every_node))


@click.command()
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="[default: any free one]")
@login.connected()
def dashboard(cluster: Cluster, port: int) -> None:
    """Print a link to the dashboard, and serve it until Ctrl-C."""
    click.echo(cluster.dashboard(port))
    click.echo("Open this link on this machine, and keep it to yourself. Ctrl-C ends it.", err=True)
    with contextlib.suppress(KeyboardInterrupt):
        threading.Event().wait()


@click.command()
@click.argument("which", metavar="NODE_OR_MACHINE")
@_by
@login.connected()
def drain(cluster: Cluster, which: str, by: str | None) -> None:
    """Move a node's or a machine's work and data to the others."""
    for node_id in _named(cluster, which, by):
        cluster.drain(node_id)
        click.echo(f"Node {node_id} is draining.")


@click.command()
@click.argument("which", metavar="NODE_OR_MACHINE")
@_by
@login.connected()
def remove(cluster: Cluster, which: str, by: str | None) -> None:
    """Stop expecting a node, or a machine's nodes, to come back."""
    for node_id in _named(cluster, which, by):
        cluster.remove(node_id)
        click.echo(f"Node {node_id} is removed.")


@click.command()
@click.argument("which", metavar="NODE_OR_MACHINE")
@_by
@login.connected()
def clear_fault(cluster: Cluster, which: str, by: str | None) -> None:
    """Let a node or machine that has computed wrongly work again."""
    for node_id in _named(cluster, which, by):
        cluster.clear_fault(node_id)
        click.echo(f"Node {node_id} may work again.")


def _host_name(url: str) -> str | None:
    host = urlsplit(url).hostname or ""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return host
    return None


def _named(cluster: Cluster, which: str, by: str | None) -> list[int]:
    nodes = cluster.status()["nodes"]
    by_id, by_machine = (
        [node["id"] for node in nodes if str(node[key]) == which and by in (None, key)]
        for key in ("id", "machine")
    )
    if by_id and by_machine and by_id != by_machine:
        raise InvalidError(
            f"{which!r} is a node's id and also a machine's label. Add `--by id` or `--by machine`."
        )
    if by_id or by_machine:
        return by_id or by_machine
    raise NotFoundError(f"There is no node or machine {which!r}. See `stratus status --all`.")


COMMANDS = (
    up,
    down,
    node,
    init,
    found,
    status,
    dashboard,
    drain,
    remove,
    clear_fault,
    declare_lost,
    restore,
)
