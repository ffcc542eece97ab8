"""Commands about simulations that exist."""

import dataclasses
import json
import warnings
from typing import Any

import click

from stratus.cli import login
from stratus.client.cluster import Cluster
from stratus.errors import DoubtfulCommitWarning
from stratus.status import table

_iteration = click.option("--iteration", metavar="K", help="A number or a tag.  [default: newest]")


@click.command("list")
@click.option("--json", "as_json", is_flag=True)
@login.connected()
def list_(cluster: Cluster, as_json: bool) -> None:
    """List the simulations that you may read."""
    found = cluster.simulations()
    columns = ["name", "owner", "priority", "shape", "status", "committed", "until"]
    rows = [[each[column] for column in columns] for each in found]
    click.echo(json.dumps(found, indent=2) if as_json else table(columns, rows))


@click.command()
@click.argument("name")
@click.option("--start", type=click.IntRange(0), help="The first iteration. [default: 10,000 back]")
@click.option("--stop", type=click.IntRange(0), help="The iteration after the last.")
@login.connected()
def history(cluster: Cluster, name: str, start: int | None, stop: int | None) -> None:
    """List a simulation's commits, digests and statistics."""
    click.echo(cluster.open(name).history(start, stop).to_pandas().to_string())


@click.command()
@click.argument("name")
@click.option("--json", "as_json", is_flag=True)
@login.connected()
def profile(cluster: Cluster, name: str, as_json: bool) -> None:
    """Show where a simulation's steps spend their time."""
    found = cluster.open(name).profile()
    click.echo(json.dumps(dataclasses.asdict(found), indent=2) if as_json else repr(found))


@click.command()
@click.argument("name")
@click.argument("label", metavar="TAG")
@click.option("--iteration", type=int, metavar="K", help="[default: newest]")
@click.option("--move", is_flag=True, help="Move it here from an earlier commit.")
@click.option("--remove", is_flag=True, help="Remove the tag instead.")
@login.connected()
def tag(
    cluster: Cluster, name: str, label: str, iteration: int | None, move: bool, remove: bool
) -> None:
    """Name a commit, and keep it past the retention."""
    if remove:
        cluster.open(name).untag(label)
    else:
        click.echo(f"{label} is iteration {cluster.open(name).tag(label, iteration, move=move)}.")


@click.command()
@click.argument("name")
@click.argument("iterations", type=click.IntRange(min=0), required=False)
@click.option("--for-ever", is_flag=True, help="Let no commit expire.")
@login.connected()
def retention(cluster: Cluster, name: str, iterations: int | None, for_ever: bool) -> None:
    """Show or change for how many iterations commits are kept."""
    if for_ever and iterations is not None:
        raise click.UsageError("Give a number of iterations or --for-ever, not both.")
    simulation = cluster.open(name)
    if for_ever or iterations is not None:
        simulation.set_retention(iterations)
    kept = simulation.retention
    click.echo(f"{name} keeps {'every commit' if kept is None else f'{kept} iterations'}.")


@click.command()
@click.argument("name")
@click.argument("users", nargs=-1)
@click.option("--none", "nobody", is_flag=True, help="Let only its owner read it.")
@login.connected()
def readers(cluster: Cluster, name: str, users: tuple[str, ...], nobody: bool) -> None:
    """Show or replace the users who may read a simulation. '*' is everyone."""
    if nobody and users:
        raise click.UsageError("Give users or --none, not both.")
    simulation = cluster.open(name)
    if nobody or users:
        simulation.set_readers(users)
    status = simulation.status()
    click.echo(f"{name} can be read by {', '.join([status['owner'], *status['readers']])}.")


@click.command()
@click.argument("name")
@click.argument("new_name")
@_iteration
@click.option("--without", metavar="BATCH", multiple=True, help="A batch id to leave behind.")
@click.option("--model", metavar="FILE", help="Another model, named as for `stratus run`.")
@click.option("--later-batches", is_flag=True, help="Also take the batches after that commit.")
@click.option("--seed", type=int, help="Another key for the model's random numbers.")
@login.patient
def fork(
    cluster: Cluster,
    name: str,
    new_name: str,
    iteration: str | None,
    without: tuple[str, ...],
    model: str | None,
    later_batches: bool,
    seed: int | None,
) -> None:
    """Start a new simulation from a commit of another."""
    from stratus.cli.run import Job

    mended = None if model is None else Job.load(model).model
    forked = cluster.open(name).fork(
        new_name, iteration, without=without, model=mended, later_batches=later_batches, seed=seed
    )
    click.echo(f"{new_name} goes on from iteration {forked.committed}.")


@click.command()
@click.argument("name")
@click.argument("path")
@_iteration
@click.option("--overwrite", is_flag=True, help="Replace an earlier export.")
@login.patient
def export(cluster: Cluster, name: str, path: str, iteration: str | None, overwrite: bool) -> None:
    """Write a commit to a Zarr folder."""
    click.echo(f"Wrote {cluster.open(name).export(path, iteration, overwrite=overwrite)}.")


@click.command()
@click.argument("name")
@login.connected()
def cancel(cluster: Cluster, name: str) -> None:
    """Stop a run. The simulation keeps its commits, and can be run again."""
    cluster.open(name).cancel()
    click.echo(f"{name} has stopped.")


@click.command()
@click.argument("name")
@click.argument("batches", nargs=-1, required=True)
@login.patient
def set_aside(cluster: Cluster, name: str, batches: tuple[str, ...]) -> None:
    """Let a failed simulation go on without some batches."""
    cluster.open(name).set_aside(batches)
    click.echo(f"{name} can be run again.")


@click.command()
@click.argument("name")
@login.connected()
def clear_failure(cluster: Cluster, name: str) -> None:
    """Let a failed simulation try again. For administrators."""
    cluster.open(name).clear_failure()
    click.echo(f"{name} is no longer marked failed.")


@click.command()
@click.argument("name")
@click.argument("new_name")
@login.patient
def go_on(cluster: Cluster, name: str, new_name: str) -> None:
    """Compute the commits that are in doubt again, in a fork."""
    old = cluster.open(name)
    new, status = old.go_on(new_name), old.status()
    first, last = new.status()["first"] + 1, status["committed"]
    click.echo(f"{new_name} goes on from iteration {first - 1}, with the same batches.")
    # The run may end sooner, and with a stop rule that is known only when it does.
    while (now := new.status())["committed"] < (last := min(last, now["until"])):
        new.wait(now["committed"] + 1)
    if last < status["committed"] and now["stopped_at"] is None:
        click.echo(f"It stops at {last}. The cycling service makes the later forecasts again.")
    with warnings.catch_warnings(action="ignore", category=DoubtfulCommitWarning):
        doubtful = list(old._commits(first, last + 1))
    commits = zip(doubtful, new._commits(first, last + 1), strict=True)
    if wrong := [it["iteration"] for it, again in commits if _result(it) != _result(again)]:
        click.echo(f"{len(wrong)} commits of {name} were wrong. The first was {wrong[0]}.")
    else:
        checked = f" up to {last}" if last < status["committed"] else ""
        click.echo(f"All the commits of {name}{checked} were right.")


def _result(commit: dict[str, Any]) -> tuple[str, Any]:
    return commit["digest"], commit["statistics"]


@click.command()
@click.argument("name")
@click.option("--yes", is_flag=True, help="Do not ask.")
@login.connected()
def delete(cluster: Cluster, name: str, yes: bool) -> None:
    """Delete a simulation for good, tags and all."""
    simulation = cluster.open(name)
    if not yes:
        click.confirm(f"Delete {name} and all its commits?", abort=True)
    simulation.delete()
    click.echo(f"{name} is deleted.")


COMMANDS = (
    list_,
    history,
    profile,
    tag,
    retention,
    readers,
    fork,
    export,
    cancel,
    set_aside,
    clear_failure,
    go_on,
    delete,
)
