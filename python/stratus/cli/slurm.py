"""Commands that run a cluster under Slurm."""

import os
import sys

import click

from stratus.cli import login
from stratus.launch.deployment import DEFAULT_PORT, Deployment
from stratus.launch.racks import read_racks

_folder = login.where("The cluster folder, which every machine must be able to read.")
_scratch = click.option(
    "--scratch",
    required=True,
    help="A folder on each machine's own disk that outlasts the job, which /tmp and /var/tmp "
    "often do not. $VARIABLES are expanded there.",
)
_command = click.argument("command", nargs=-1, type=click.UNPROCESSED)


@click.group()
def slurm() -> None:
    """Run a node on each machine of a Slurm allocation."""


@slurm.command()
@click.option("--nodes", "-n", type=click.IntRange(min=1), required=True, help="Machines.")
@click.option("--time", default="04:00:00", show_default=True, help="The wall time.")
@_folder
@_scratch
@_command
def script(nodes: int, time: str, where: str, scratch: str, command: tuple[str, ...]) -> None:
    """Print a batch script, to edit and give to sbatch."""
    from stratus.launch import slurm

    click.echo(slurm.script(nodes, time, where, scratch, command), nl=False)


@slurm.command()
@_folder
@_scratch
@click.option("--port", default=DEFAULT_PORT, show_default=True, help="Clients use the next one.")
@click.option("--interface", help="The network to use, such as ib0.  [default: Slurm's own]")
@click.option(
    "--racks", metavar="FILE", help="Lines of `MACHINE RACK`.  [default: Slurm's topology]"
)
@click.option("--drain-s", default=120, show_default=True, help="Leave this long before the limit.")
@_command
def start(
    where: str,
    scratch: str,
    port: int,
    interface: str | None,
    racks: str | None,
    drain_s: int,
    command: tuple[str, ...],
) -> None:
    """Run the nodes, inside an allocation.

    They run until COMMAND ends or the wall time nearly has. COMMAND finds the cluster folder in
    $STRATUS_CLUSTER. An allocation on the folder of a running cluster joins it, and drains into
    the rest when it leaves.
    """
    from stratus.launch.slurm import serve

    status = serve(
        Deployment(where),
        command,
        scratch=scratch,
        port=port,
        interface=interface,
        drain_s=drain_s,
        say=click.echo,
        racks=None if racks is None else read_racks(racks),
    )
    sys.exit(status)


@slurm.command(hidden=True)
@click.argument("folder")
@click.argument("scratch")
@click.argument("founder")
def task(folder: str, scratch: str, founder: str) -> None:
    """Run this machine's node. `start` calls this on each machine."""
    from stratus.launch.slurm import supervise

    sys.exit(supervise(Deployment(folder), scratch, founder))


@slurm.command(hidden=True)
@click.argument("interface")
def address(interface: str) -> None:
    """Print this machine's address on an interface. `start` calls this on each machine."""
    from stratus.launch.slurm import interface_ip

    click.echo(f"{os.environ['SLURMD_NODENAME']} {interface_ip(interface)}")
