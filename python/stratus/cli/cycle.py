"""`stratus cycle`: the forecast as a service."""

import glob
import logging
import math
import re
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from stratus.cli import login, products
from stratus.cli.csv_options import csv_options
from stratus.cli.duration import Duration
from stratus.cli.radar_options import radar_options
from stratus.cli.run import Job
from stratus.client.cluster import Cluster
from stratus.errors import ConflictError, InvalidError, NotFoundError

if TYPE_CHECKING:
    from stratus.client.simulation import Simulation

_folder = click.Path(exists=True, file_okay=False, writable=True, path_type=Path)


@click.command()
@click.argument("model_file")
@click.argument("folder", type=_folder)
@click.option("--every", type=Duration(), required=True, help="The period, such as 30s or 5min.")
@click.option("--iterations", type=click.IntRange(1), help="In a cycle.  [default: the lifetime]")
@click.option("--name", help="The simulation to create or resume.  [default: the file's name]")
@click.option("--initial", metavar="PATH", help="For the first start.  [default: the file's]")
@click.option(
    "--stored-model", is_flag=True, help="Resume with the cluster's model, and not the file's."
)
@click.option("--priority", type=int, help="Higher goes first.")
@click.option(
    "--reader",
    "readers",
    multiple=True,
    default=["prometheus:metrics"],
    show_default=True,
    help="A reader of a new simulation, or '*'. USER:metrics sees its metrics alone.",
)
@click.option("--cut-off", type=Duration(), help="Wait this long after a cycle's date for files.")
@click.option("--deadline", type=Duration(), help="From cut-off to commit.  [default: the period]")
@click.option(
    "--name-time", metavar="FORM", help="The date in a file's name, such as %Y%m%d_%H%M%S."
)
@click.option(
    "--max-age",
    type=Duration(),
    help="Reject a file this much older than its cycle.  [default: 5 periods, or 10min if more]",
)
@click.option(
    "--backlog",
    type=click.Choice(["merge", "each"]),
    default="merge",
    show_default=True,
    help="After an outage, run one cycle, or each that was missed.",
)
@click.option(
    "--settle",
    type=Duration(),
    default="2s",
    show_default=True,
    help="Read a file once it has not changed for this long.",
)
@click.option("--renamed", is_flag=True, help="Files appear only when whole, so read them at once.")
@click.option("--drop-invalid", is_flag=True, help="Leave out bad rows, and not their whole file.")
@click.option("--forecast", metavar="COMMAND", help="Makes each cycle's first guess from the last.")
@click.option("--members", metavar="PATTERN", help="The first guess as a file for each member.")
@click.option("--export", type=_folder, help="Write each analysis into this folder, as Zarr.")
@products.option
@click.option("--products-to", type=_folder, help="Their folder.  [default: that of --export]")
@click.option(
    "--products-as", type=click.Choice(["netcdf", "zarr"]), default="netcdf", show_default=True
)
@click.option("--notify", metavar="COMMAND", help="Run this after each analysis.")
@click.option("--metrics", metavar="HOST:PORT", help="Serve metrics for Prometheus here.")
@click.option(
    "--metrics-tls",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A certificate and its key, which --metrics needs beyond this machine.",
)
@click.option(
    "--accept-older", is_flag=True, help="Once: go on with a history from before a `restore --at`."
)
@click.option("--until", type=click.IntRange(1), help="End after this iteration.  [default: never]")
@csv_options
@radar_options
@login.where("A cluster folder, or some nodes' URLs.")
@login.credentials
def cycle(model_file: str, folder: Path, every: float, **given: Any) -> None:
    """Take in a folder's files, and run a forecast on a schedule.

    MODEL_FILE is as for `stratus run`. Each file counts whole, under its own name. It then moves
    to FOLDER/taken, or to FOLDER/rejected with the reason beside it. If the command is killed, or
    the cluster is restored, it goes on where it was, and neither skips nor repeats a file.
    """
    from stratus.mesh import mesh_of
    from stratus.service import Settings, serve
    from stratus.service.finding import Finder
    from stratus.service.metrics_server import Viewers, serve_metrics

    job = Job.load(model_file)
    if not (iterations := given["iterations"] or job.model.lifetime):
        raise click.UsageError("Give --iterations: the model's batches have no lifetime.")
    if not every.is_integer():
        raise click.UsageError("--every must be whole seconds, as the dates of analyses are.")
    if given["products"] and not (given["products_to"] or given["export"]):
        raise click.UsageError("Give --products-to or --export, as a folder for the products.")
    if given["products_to"] and not given["products"]:
        raise click.UsageError("--products-to needs a --product.")
    settings = Settings(
        name=given["name"] or job.name,
        folder=folder,
        period_s=int(every),
        iterations=iterations,
        deadline_s=given["deadline"] or every,
        cut_off_s=given["cut_off"] or 0,
        settle_s=0 if given["renamed"] else given["settle"],
        is_renamed=given["renamed"],
        max_age_s=given["max_age"],
        invalid="drop" if given["drop_invalid"] else "raise",
        radar=given["radar"],
        members=_members(given["members"]),
        products=products.parsed(given["products"], job.products),
        products_to=given["products_to"] or given["export"],
        products_ending=".nc" if given["products_as"] == "netcdf" else ".zarr",
        mesh=mesh_of(job.grid or job.model.made_for),
        accepts_older=given["accept_older"],
        until=given["until"] or math.inf,
        **{it: given[it] for it in ("name_time", "backlog", "csv", "export", "notify", "forecast")},
    )
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("stratus.service").setLevel(logging.INFO)
    begin = partial(login.transport, given["where"], given["token_file"], given["ca"])
    finder = Finder(begin, given["where"], settings.records)
    if given["metrics"]:
        viewers = Viewers(finder.connect_as, settings.name)
        serve_metrics(given["metrics"], given["metrics_tls"], viewers)
    if given["stored_model"]:
        return serve(finder.connect, partial(_open, settings.name), settings)
    serve(finder.connect, partial(_define, job, settings.name, given), settings, job.model)


def _open(name: str, cluster: Cluster, is_first_start: bool) -> "Simulation":
    try:
        return cluster.open(name)
    except NotFoundError:
        if is_first_start:
            raise InvalidError(f"There is no {name} yet, so leave out --stored-model.") from None
        raise


def _define(
    job: Job, name: str, given: dict[str, Any], cluster: Cluster, may_create: bool
) -> "Simulation":
    """The first guess and the readers are used only until the simulation has been loaded."""
    try:
        is_new = may_create and cluster.open(name).committed < 0
    except NotFoundError:
        is_new = True
    first: dict[str, Any] = {
        "initial": given["initial"] or _members(given["members"]) or job.initial,
        "readers": given["readers"],
    }
    first["deadline_s"] = given["deadline"]
    options = {"grid": job.grid, "priority": given["priority"]} | (first if is_new else {})
    try:
        return cluster.simulation(name, job.model, progress=False, **options)
    except ConflictError as conflict:
        if "another model" not in str(conflict):
            raise
        advice = "Give --stored-model for the service to go on with the stored one."
        raise ConflictError(f"{conflict}\n{advice}") from None


def _members(pattern: str | None) -> tuple[Path, ...] | None:
    """The files that match, in the order of their paths. Numbers count by value."""
    if pattern is None:
        return None
    padded = partial(re.sub, r"\d+", lambda number: number[0].zfill(20))
    return tuple(map(Path, sorted(glob.glob(pattern), key=padded)))  # noqa: PTH207  (it may be absolute)
