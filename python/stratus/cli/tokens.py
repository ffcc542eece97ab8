"""Commands that let people in."""

import click

from stratus.cli import login
from stratus.client.cluster import Cluster
from stratus.status import table


@click.group()
def token() -> None:
    """Create, list and revoke tokens."""


@token.command()
@click.argument("name")
@click.option("--role", type=click.Choice(["read", "write", "admin"]), default="write")
@login.connected()
def create(cluster: Cluster, name: str, role: str) -> None:
    """Print a new secret, this once. NAME is a user, or user:purpose."""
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
    """Make a token useless."""
    cluster.revoke_token(name)
    click.echo(f"{name} is revoked.")
