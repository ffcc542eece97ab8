"""Commands that manage the archive, and restore a cluster."""

import os
from pathlib import Path

import click

from stratus import binary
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


@click.command()
@click.option("--archive", "location", metavar="LOCATION", help="The archive to restore.")
@click.option("--read-only", is_flag=True, help="Never write to it: its cluster is still running.")
@click.option("--name", help="For FOLDERS: a name for this restore, which was never used before.")
@click.argument("folders", nargs=-1)
@login.where("With --archive: the new cluster's folder, or a node's URL.")
@login.credentials
def restore(
    location: str | None,
    read_only: bool,
    name: str | None,
    folders: tuple[str, ...],
    where: str,
    token_file: Path | None,
    ca: str | None,
) -> None:
    """Restore a cluster from an archive, or from a backup.

    With --archive, it fills a new cluster. With --name, it marks node FOLDERS that came from a
    backup. Their nodes must be stopped, and all folders of one restore need the same name.
    """
    if name is not None and folders and location is None and not read_only:
        program = str(binary.path())
        os.execv(program, [program, "restore", "--name", name, "--", *folders])
    if location is None or name is not None or folders:
        raise click.UsageError("Give either --archive LOCATION, or --name NAME and FOLDERS.")
    with login.log_in(where, token_file, ca) as cluster:
        restored = cluster.archive.restore(location, read_only=read_only)
    for sim, newest in restored.items():
        outcome = "had no archived state" if newest is None else f"is back at iteration {newest}"
        click.echo(f"{sim} {outcome}.")
