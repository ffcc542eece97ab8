"""The `stratus` command. Its modules import heavy libraries only inside the commands."""

import sys

import click

from stratus.cli import job, nodes, simulations, slurm, tokens
from stratus.errors import Error


@click.group(context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100})
@click.version_option(package_name="stratus")
def stratus() -> None:
    """Iterative analysis of observations on a grid, with the same bits on any number of nodes.

    Try `stratus demo`. Or start a cluster with `stratus up`, and give it a job with `stratus run`.
    """


@stratus.command(add_help_option=False, context_settings={"ignore_unknown_options": True})
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def demo(arguments: tuple[str, ...]) -> None:
    """Analyse a storm on a small local cluster, check it and draw it."""
    from stratus.demo import main

    main(list(arguments))


for command in (*nodes.COMMANDS, job.run, *simulations.COMMANDS, tokens.token, slurm.slurm):
    stratus.add_command(command)


def main() -> None:
    """Runs the command line. The exit status is 1 for an error and 2 for bad usage."""
    try:
        stratus(prog_name="stratus")
    except Error as error:
        sys.exit(f"stratus: {error}")
