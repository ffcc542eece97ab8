"""Commands that manage the archive, and restore a cluster."""

import click

from stratus.cli import login
from stratus.client.cluster import Cluster
from stratus.status import table


@click.group()
def archive() -> None:
    """Copy all simulations and users to a folder or an S3 bucket."""


@archive.command("set")
@click.argument("location")
@click.option("--state-every", type=int, help="Iterations between archived states.  [default: 50]")
@login.patient
def set_(cluster: Cluster, location: str, state_every: int | None) -> None:
    """Start archiving to LOCATION.

    It is an empty folder that every node has, or s3://BUCKET/PREFIX.
    """
    cluster.archive.set(location, state_every=state_every)
    click.echo(f"The cluster archives to {location}.")


@archive.command()
@click.confirmation_option(prompt="Expired commits will no longer be readable. Stop archiving?")
@login.connected()
def unset(cluster: Cluster) -> None:
    """Stop using the archive. Its files stay."""
    cluster.archive.unset()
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
@click.option("--read-only", is_flag=True, help="Never write to it: its cluster is still running.")
@login.patient
def restore(cluster: Cluster, location: str, read_only: bool) -> None:
    """Fill a new cluster from the archive at LOCATION."""
    restored = cluster.archive.restore(location, read_only=read_only)
    for sim, newest in restored.items():
        outcome = "had no archived state" if newest is None else f"is back at iteration {newest}"
        click.echo(f"{sim} {outcome}.")
