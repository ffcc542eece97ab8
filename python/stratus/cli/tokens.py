"""Commands that manage tokens and users' limits."""

import re

import click

from stratus.cli import login
from stratus.client.cluster import Cluster
from stratus.status import table


@click.group()
def token() -> None:
    """Create, list and revoke tokens, and set users' limits."""


@token.command()
@click.argument("name")
@click.option("--role", type=click.Choice(["read", "write", "admin"]), default="write")
@login.connected()
def create(cluster: Cluster, name: str, role: str) -> None:
    """Create a token, and print its secret. It is shown only once. NAME is USER or USER:PURPOSE."""
    click.echo(cluster.create_token(name, role))


@token.command("list")
@login.connected()
def list_(cluster: Cluster) -> None:
    """List the tokens' names and roles."""
    click.echo(table(["name", "role"], [[each["name"], each["role"]] for each in cluster.tokens()]))


@token.command()
@click.argument("name")
@login.connected()
def revoke(cluster: Cluster, name: str) -> None:
    """Revoke a token, so that it can no longer be used."""
    cluster.revoke_token(name)
    click.echo(f"{name} is revoked.")


@token.command()
@click.argument("user", required=False)
@click.argument("changes", nargs=-1, metavar="[LIMIT=VALUE]...")
@login.connected()
def limits(cluster: Cluster, user: str | None, changes: tuple[str, ...]) -> None:
    """Show or set the limits that all of USER's tokens share.

    With no USER, it shows your own.

    For example: `limits ada simulations=500 disk_bytes=2TB priority=default`. The user '*'
    holds the defaults.
    """
    if user and "=" in user:
        raise click.UsageError(f"Name the user before {user}, or '*' for the defaults.")
    if user and changes:
        cluster.set_limits(user, **dict(map(_change, changes)))
    rows = [
        [name, "" if quota["used"] is None else f"{quota['used']:,}", f"{quota['limit']:,}"]
        for name, quota in cluster.limits(user).items()
    ]
    click.echo(table(["resource", "used", "limit"], rows))


def _change(text: str) -> tuple[str, int | None]:
    if not (found := re.fullmatch(r"(\w+)=(?:default|(\d+)(?:([kMGT])(i?)B)?)", text)):
        raise click.UsageError(
            f"{text} is not like priority=1, disk_bytes=2GB or priority=default."
        )
    name, number, prefix, binary = found.groups()
    unit = (1024 if binary else 1000) ** " kMGT".index(prefix or " ")
    return name, None if number is None else int(number) * unit
