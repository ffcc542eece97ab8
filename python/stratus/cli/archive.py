"""Commands that manage the archive, and restore a cluster."""

import time
from functools import partial

import click

from stratus.cli import login
from stratus.cli.duration import Duration
from stratus.client.cluster import Cluster
from stratus.errors import InvalidError
from stratus.status import table


@click.group()
def archive() -> None:
    """Copy all simulations and users to a folder or an S3 bucket."""


@archive.command("set")
@click.argument("location")
@click.option("--state-every", type=int, help="Iterations between archived states.  [default: 50]")
@click.option("--take-over", is_flag=True, help="Go on writing after a return to a backup.")
# A cluster that is behind its archive lists no simulations, and this command ends that state.
@partial(login.patient, probe="/v1/archive")
def set_(cluster: Cluster, location: str, state_every: int | None, take_over: bool) -> None:
    """Start archiving to LOCATION.

    It is an empty folder that every node has, or s3://BUCKET/PREFIX.
    """
    cluster.archive.set(location, state_every=state_every, take_over=take_over)
    click.echo(f"The cluster archives to {location}.")


@archive.command()
@click.confirmation_option(prompt="Expired commits will no longer be readable. Stop archiving?")
@click.option("--force", is_flag=True, help="Give up kept commits that only the archive has.")
@login.connected()
def unset(cluster: Cluster, force: bool) -> None:
    """Stop using the archive. Its files stay."""
    cluster.archive.unset(force=force)
    click.echo("The cluster has no archive.")


@archive.command()
@click.option("--wait", is_flag=True, help="First wait until the archive has everything.")
@login.connected()
def status(cluster: Cluster, wait: bool) -> None:
    """Show how much of each simulation is archived."""
    if wait:
        cluster.archive.wait()
    if (now := cluster.archive.status())["location"] is None:
        click.echo("The cluster has no archive.")
        return
    lag = "up to date" if now["is_current"] else f"{now['lag_s']:.0f} s behind"
    click.echo(f"{now['location']}: {lag if now['mode'] == 'writing' else now['mode']}")
    if now["error"]:
        click.echo(now["error"])
    rows = [
        [sim["name"], "" if sim["archived"] is None else str(sim["archived"]), sim["folder"]]
        for sim in now["simulations"]
    ]
    click.echo(table(["simulation", "archived", "folder"], rows))


@archive.command()
@click.argument("location")
@click.option(
    "--at",
    type=(str, click.IntRange(0)),
    multiple=True,
    metavar="NAME ITERATION",
    help="Restore this commit of a simulation, and give up the later ones.",
)
@click.option("--without", multiple=True, metavar="NAME", help="Leave out this simulation.")
@click.option("--read-only", is_flag=True, help="Rehearse: leave the archive to its own cluster.")
@click.option("--take-over", is_flag=True, help="Take the archive even if its cluster is running.")
@login.patient
def restore(
    cluster: Cluster,
    location: str,
    at: tuple[tuple[str, int], ...],
    without: tuple[str, ...],
    read_only: bool,
    take_over: bool,
) -> None:
    """Fill a new cluster from the archive at LOCATION.

    The cluster that wrote the archive can never write to it again. So the restore is refused if
    that cluster is running, unless an option says what to do.
    """
    restored = cluster.archive.restore(
        location, at=dict(at), without=without, read_only=read_only, take_over=take_over
    )
    for sim, newest in restored.items():
        outcome = "had no archived state" if newest is None else f"is back at iteration {newest}"
        click.echo(f"{sim} {outcome}.")


@archive.command()
@login.patient
def deleted(cluster: Cluster) -> None:
    """List the deleted simulations that the archive still has."""
    rows = [
        [sim["name"], time.strftime("%FT%TZ", time.gmtime(sim["deleted_s"])), sim["folder"]]
        for sim in cluster.archive.deleted()
    ]
    click.echo(table(["simulation", "deleted", "folder"], rows))


@archive.command()
@click.argument("simulation")
@click.option("--name", help="Another name for it.")
@click.option("--at", type=click.IntRange(0), help="The commit to restore.  [default: the newest]")
@login.patient
def undelete(cluster: Cluster, simulation: str, name: str | None, at: int | None) -> None:
    """Bring back a deleted SIMULATION, by its name or its folder."""
    newest = cluster.archive.undelete(simulation, name=name, at=at)
    click.echo(f"{name or simulation} is back at iteration {newest}.")


@archive.command()
@click.option("--newer-than", type=Duration(), help="Read only what is this recent, such as 2d.")
@login.patient
def verify(cluster: Cluster, newer_than: float | None) -> None:
    """Read the archive back, and name each file that is damaged or missing."""
    found = cluster.archive.verify(newer_than)
    if found.problems:
        raise InvalidError("\n".join(found.problems))
    click.echo(f"All {found.checked:,} checks passed.")


@archive.command()
@click.option("--older-than", type=Duration(), required=True, help="An age, such as 30d.")
@click.confirmation_option(prompt="Older commits and deleted simulations will be lost. Prune?")
@login.patient
def prune(cluster: Cluster, older_than: float) -> None:
    """Delete what only old commits and deleted simulations need. Tagged commits stay."""
    cluster.archive.prune(older_than)
    click.echo("The archive is pruned.")
