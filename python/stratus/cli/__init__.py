"""The `stratus` command. Its modules import heavy libraries only inside the commands."""

import sys
import warnings
from pathlib import Path

import click

from stratus.cli import archive, cycle, nodes, products, rescue, run, simulations, slurm, tokens
from stratus.cli.paths import Picture
from stratus.errors import Error


@click.group(context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100})
@click.version_option(package_name="stratus-sim")
def stratus() -> None:
    """Iterative analysis of observations on a grid, with the same bits on any number of nodes.

    Try `stratus demo`. Or start a cluster with `stratus up`, and give it a job with `stratus run`.
    """


@stratus.command()
@click.option("--nodes", "-n", type=click.IntRange(min=2), default=4, show_default=True)
@click.option("--seed", type=click.IntRange(min=0), default=7, help="Another gives another storm.")
@click.option("--picture", type=Picture(), default="storm.png", show_default=True)
def demo(nodes: int, seed: int, picture: Path) -> None:
    """Analyse, check and draw a storm on a small local cluster."""
    from stratus import demo

    demo.run(nodes, seed, picture)


for command in (*nodes.COMMANDS, run.run, *simulations.COMMANDS, tokens.token, slurm.slurm):
    stratus.add_command(command)
for command in archive.archive, cycle.cycle, products.derive, rescue.rescue:
    stratus.add_command(command)


def main() -> None:
    """Runs the command line. The exit status is 1 for an error and 2 for bad usage."""
    warnings.formatwarning = lambda message, *_, **__: f"stratus: warning: {message}\n"
    try:
        stratus(prog_name="stratus")
    except (Error, OSError) as error:
        sys.exit(f"stratus: {error}")
