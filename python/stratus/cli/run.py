"""`stratus run`: the whole job, from a model file and a folder of observations."""

import contextlib
import importlib
import runpy
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self

import click

from stratus.cli import login
from stratus.cli.csv_options import csv_options
from stratus.cli.login import DEFAULT_FOLDER
from stratus.cli.paths import Export, Picture
from stratus.cli.radar_options import radar_options
from stratus.client.cluster import Cluster
from stratus.errors import ConflictError, InvalidError
from stratus.progress import bar
from stratus.stop import Below

if TYPE_CHECKING:
    from stratus.client.history import Ack
    from stratus.client.simulation import Simulation
    from stratus.client.table_files import InputFile
    from stratus.grid import Grid
    from stratus.model import Model
    from stratus.radar import Gates

#: How many files are sent at once, and how many batches of each.
FILE_THREADS, PART_THREADS = 4, 4


@dataclass(frozen=True)
class Job:
    """What a model file defines."""

    name: str
    model: "Model"
    grid: "Grid | None" = None
    initial: Any = None
    products: Any = None

    @classmethod
    def load(cls, source: str) -> Self:
        """Runs a Python file, or takes a model of `stratus.models` by name."""
        from stratus.model import Model

        if not (source.endswith(".py") and Path(source).is_file()):
            models = vars(importlib.import_module("stratus.models")).items()
            stock = {name: model for name, model in models if isinstance(model, Model)}
            if source not in stock:
                names = ", ".join(stock)
                raise InvalidError(f"{source} is neither a .py file nor a stock model ({names}).")
            return cls(source, stock[source])
        sys.path.insert(0, str(Path(source).resolve().parent))
        defined = runpy.run_path(source)
        if not isinstance(defined.get("model"), Model):
            raise InvalidError(f"{source} must define `model`, a `stratus.Model`.")
        # The name may also be that of the module `stratus.products`.
        products = it if isinstance(it := defined.get("products"), dict) else None
        others = defined.get("grid"), defined.get("initial"), products
        return cls(Path(source).stem, defined["model"], *others)


@click.command()
@click.argument("model_file")
@click.argument("observations", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--name", help="The simulation to create or resume.  [default: the file's name]")
@click.option("--initial", metavar="PATH", help="Zarr, NetCDF or .npz.  [default: the file's]")
@click.option("--until", type=int, help="[default: until every batch has had its lifetime]")
@click.option("--output", "-o", type=Export(), help="Export the result to this Zarr folder.")
@click.option("--plot", type=Picture(), help="Draw the result's middle level in this picture.")
@click.option("--priority", type=int, help="Higher goes first.")
@click.option(
    "--cluster",
    "where",
    metavar="WHERE",
    envvar="STRATUS_CLUSTER",
    show_envvar=True,
    help="A cluster folder, or a node's URL.  "
    f"[default: {DEFAULT_FOLDER} if it exists, or else a local cluster for this job alone]",
)
@click.option(
    "--nodes", type=click.IntRange(min=2), help="Start that many for this job alone.  [default: 4]"
)
@click.option("--seed", type=int, help="The key of the model's random numbers.  [default: 0]")
@click.option(
    "--stop-below",
    type=(str, float),
    metavar="STATISTIC VALUE",
    help="Stop at the first iteration in which this statistic is below this value.",
)
@click.option("--drop-invalid", is_flag=True, help="Leave out bad rows, and count them by reason.")
@click.option(
    "--if-equal",
    type=(click.Path(path_type=Path), click.Choice(["same", "new"])),
    multiple=True,
    metavar="FILE same|new",
    help="What a file is that matches a sent one only in part. Repeat it for each such file.",
)
@click.option(
    "--links",
    type=click.Choice(["refuse", "follow"]),
    default="refuse",
    show_default=True,
    help="A link that is followed is a file or folder of its own name.",
)
@csv_options
@radar_options
@click.option("--radar-whole", is_flag=True, help="The UF files are whole, which they cannot show.")
@login.credentials
def run(
    model_file: str,
    observations: tuple[Path, ...],
    name: str | None,
    initial: str | None,
    until: int | None,
    output: Path | None,
    plot: Path | None,
    priority: int | None,
    where: str | None,
    nodes: int | None,
    seed: int | None,
    stop_below: tuple[str, float] | None,
    drop_invalid: bool,
    if_equal: Sequence[tuple[Path, str]],
    links: str,
    csv: dict[str, Any],
    radar: dict[str, Any],
    radar_whole: bool,
    **credentials: Any,
) -> None:
    """Run a model on Parquet, CSV or radar files, or folders of them.

    MODEL_FILE is Python that defines `model`, and may define `grid` and `initial`; or the name of
    a stock model, such as `storm`. Each file is a batch named after it, so on a cluster that
    stays up, the same command again sends only what is new and carries on from the last commit.
    A simulation that has already run goes on without a file that is refused. The command names
    each such file, and each that waits beyond --until, and its exit status is 1.
    """
    job = Job.load(model_file)
    if until is None and (not observations or job.model.lifetime is None):
        raise click.UsageError("Give --until: no batch's lifetime says when to stop.")
    files = _files(observations, links, csv)
    with _cluster(where, nodes, credentials) as cluster:
        simulation = cluster.simulation(
            name or job.name,
            job.model,
            initial or job.initial,
            grid=job.grid,
            priority=priority,
            seed=seed,
        )
        radar |= {"whole": radar_whole}
        acks, refusals = _ingest(
            simulation, files, "drop" if drop_invalid else "raise", if_equal, radar
        )
        if aside := [it.id for it in acks if it.is_set_aside]:
            simulation.set_aside(aside)
        if until is None:
            # A file that is refused or gone now may have been taken before.
            newest = simulation.committed
            acks += [it for it in simulation.batches() if it.rows and it.first_iteration <= newest]
            until = max(ack.first_iteration for ack in acks) + (job.model.lifetime or 0) - 1
        stop = Below(*stop_below) if stop_below else None
        until = int(simulation.run(until, stop=stop, after=stop and "newest").stratus_iteration)
        state = simulation.read(until)
        click.echo(f"{simulation.name}: iteration {until} has digest {state.stratus_digest}.")
        if output:
            click.echo(f"Wrote {simulation.export(output, until, overwrite=True)}.")
        if plot:
            from stratus.plot import slice

            slice(state).figure.savefig(plot, dpi=150)  # type: ignore[union-attr]
            click.echo(f"Wrote {plot}.")
    for ack in acks:
        if ack.rows and ack.first_iteration > until:
            refusals.append(f"{ack.id} waits for iteration {ack.first_iteration}. Raise --until.")
    if refusals:
        raise InvalidError(
            "The run went on without all or part of these files:\n" + "\n".join(refusals)
        )


@contextlib.contextmanager
def _cluster(
    where: str | None, nodes: int | None, credentials: dict[str, Any]
) -> Iterator[Cluster]:
    from stratus.local import LocalCluster

    if where and nodes:
        raise click.UsageError("--nodes starts a cluster of its own, so leave out --cluster.")
    if not where and not nodes and Path(DEFAULT_FOLDER).is_dir():
        where = DEFAULT_FOLDER
    with login.log_in(where, **credentials) if where else LocalCluster(nodes) as cluster:
        yield cluster


def _ingest(
    simulation: "Simulation",
    files: Sequence["InputFile"],
    invalid: Literal["raise", "drop"],
    if_equal: Sequence[tuple[Path, str]],
    radar: dict[str, Any],
) -> tuple[list["Ack"], list[str]]:
    """Sends the files. Returns their acknowledgments, and the reason for each that is refused."""
    from stratus.bounded_map import bounded_map
    from stratus.client.batches import DEFAULT_BATCH_ROWS
    from stratus.client.file_ids import answers
    from stratus.client.ingestion import Ingestion
    from stratus.client.sending import Booking

    def read(file: "InputFile") -> Any:
        return _gates(file, simulation, radar).table

    sender = simulation._sender(Booking(invalid=invalid))
    said = answers(dict(if_equal), None)
    ingestion = Ingestion(sender, simulation._stored, files, DEFAULT_BATCH_ROWS, read, said)
    is_ordered = simulation.is_ordered
    # One bad file must not stop a forecast for good. Before the first run it can still be mended.
    goes_on = simulation.committed > 0 and not is_ordered
    ingestion.check([] if goes_on else files)
    tables = [file for file in files if file.is_table]
    scans = [file for file in files if not file.is_table]
    dropped: Counter[str] = Counter()
    acks: list[Ack] = []
    refusals: list[str] = []

    def send(file: "InputFile") -> list["Ack"]:
        try:
            if file.is_table:
                return ingestion.send_tables([file], 1 if is_ordered else PART_THREADS, False)
            gates = _gates(file, simulation, radar)
            dropped.update(gates.dropped)
            if gates.unfolded or gates.ambiguous:
                counts = f"{gates.unfolded:,} velocities, and left out {gates.ambiguous:,}"
                click.echo(f"{file.name}: unfolded {counts} as ambiguous.")
            return [ingestion.send_volume(file, gates.table)]
        except (InvalidError, ConflictError) as refusal:
            if not goes_on:
                raise
            refusals.append(str(refusal))
            return []

    with bar(None, "ingest", len(files), " files") as shown:
        for group, threads in (tables, 1 if is_ordered else FILE_THREADS), (scans, 1):
            for sent in bounded_map(send, group, threads):
                acks += sent
                shown.update()
    if refusals and not acks:
        raise InvalidError("\n".join(sorted(refusals)))
    if files:
        rows = sum(ack.rows for ack in acks)
        batches = "1 batch" if len(acks) == 1 else f"{len(acks)} batches"
        click.echo(f"{simulation.name}: {rows:,} observations in {batches}.")
    for reason, count in dropped.most_common():
        click.echo(f"  dropped {count:,} gates: {reason}")
    for reason, count in sum((Counter(ack.dropped) for ack in acks), Counter[str]()).most_common():
        click.echo(f"  dropped {count:,} rows: {reason}")
    return acks, sorted(refusals)


def _files(sources: Sequence[Path], links: str, csv: dict[str, Any]) -> list["InputFile"]:
    from stratus.client.listing import Listing

    listing = Listing(sources, links, only_tables=False)
    for sentence in listing.left_out:
        click.echo(sentence, err=True)
    return [replace(it, csv=it.csv and replace(it.csv, **csv)) for it in listing.files]


def _gates(file: "InputFile", simulation: "Simulation", radar: dict[str, Any]) -> "Gates":
    from stratus.radar.gates import read_for

    columns = [it["name"] for it in simulation._description["model"]["observation"]]
    try:
        return read_for(columns, file.path, simulation.grid, **radar)
    except InvalidError as error:
        lead = f"{file.path} does not end in .parquet or .csv, so it was taken for a radar volume."
        raise InvalidError(f"{lead} {error}") from error
