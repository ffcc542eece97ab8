"""`stratus cycle`: the forecast as a service."""

import logging
import math
from pathlib import Path

import click

from stratus.cli import login
from stratus.cli.duration import Duration
from stratus.cli.run import Job
from stratus.client.cluster import Cluster

_folder = click.Path(exists=True, file_okay=False, writable=True, path_type=Path)


@click.command()
@click.argument("model_file")
@click.argument("folder", type=_folder)
@click.option("--every", type=Duration(), required=True, help="The period, such as 5min.")
@click.option("--iterations", type=click.IntRange(1), help="In a cycle.  [default: the lifetime]")
@click.option("--name", help="The simulation to create or resume.  [default: the file's name]")
@click.option("--initial", metavar="PATH", help="Zarr, NetCDF or .npz.  [default: the file's]")
@click.option("--priority", type=int, help="Higher goes first.")
@click.option("--reader", "readers", multiple=True, help="A reader of a new simulation, or '*'.")
@click.option("--export", type=_folder, help="Write each cycle's result into this folder, as Zarr.")
@click.option(
    "--settle",
    type=Duration(),
    default="2s",
    show_default=True,
    help="Take a file once it has not changed for this long.",
)
@click.option("--until", type=click.IntRange(1), help="End after this iteration.  [default: never]")
@login.connected(login.DEFAULT_TIMEOUT_S)
def cycle(
    cluster: Cluster,
    model_file: str,
    folder: Path,
    every: float,
    iterations: int | None,
    name: str | None,
    initial: str | None,
    priority: int | None,
    readers: tuple[str, ...],
    export: Path | None,
    settle: float,
    until: int | None,
) -> None:
    """Take in a folder's files, and run a forecast on a schedule.

    MODEL_FILE is as for `stratus run`. Each file is one batch, named after the file. It then moves
    to FOLDER/taken, or to FOLDER/rejected with the reason beside it. If the command is killed and
    started again, it neither skips nor repeats a file or a cycle.
    """
    from stratus.service import Schedule, serve

    job = Job.load(model_file)
    if not (iterations := iterations or job.model.lifetime):
        raise click.UsageError("Give --iterations: the model's batches have no lifetime.")
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("stratus.service").setLevel(logging.INFO)
    name = name or job.name
    # `stratus readers` may have changed the readers since the first start.
    is_new = all(it["name"] != name for it in cluster.simulations())
    simulation = cluster.simulation(
        name,
        job.model,
        initial or job.initial,
        grid=job.grid,
        priority=priority,
        readers=readers if is_new else None,
        progress=False,
    )
    serve(simulation, folder, Schedule(every, iterations, settle, until or math.inf), export)
