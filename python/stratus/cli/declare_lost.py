"""`stratus declare-lost`: the operator's word that some voters' disks are gone.

The voters then go on with the newest log among those that answer. A machine that is off may hold a
newer one, so the operator counts the machines, and each must answer or be named as gone.
"""

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import click

from stratus.cli import login
from stratus.cli.frontier import missing_frontier
from stratus.client.transport import Transport
from stratus.errors import ConflictError, Error, InvalidError
from stratus.folder import ClusterFolder
from stratus.status import table

#: A node spends up to 2 s of this on a cluster folder that is slow.
ASK_TIMEOUT_S = 4.0
MAX_THREADS = 256

Connect = Callable[[str], Transport]


@dataclass(frozen=True, order=True)
class Member:
    """A node that the waiting voter's log, or the cluster folder, knows."""

    machine: str
    url: str
    address: str


@dataclass(frozen=True)
class Wait:
    """What a running node waits for. Its `code` is `None` if it takes no declaration."""

    code: str | None
    #: The address of each missing voter, by its name.
    missing: dict[str, str]
    #: The name of the voter whose log it has, if any.
    voter: str | None
    members: list[Member]
    machine: str
    #: The last entry of its log.
    index: int
    #: The members that its ledger or cluster folder lists, each with the entry at which it joined.
    roster: dict[Member, int]
    #: Its whole response to `GET /v1/lost-voters`.
    answer: dict[str, Any]


class _Command(click.Command):
    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        """Gives `--gone` every word up to the next option."""
        words: list[str] = []
        for word in args:
            continues = words[-2:-1] == ["--gone"] and not word.startswith("-")
            words += ["--gone", word] if continues else [word]
        return super().parse_args(ctx, words)


@click.command("declare-lost", cls=_Command)
@click.argument("url")
@click.argument("code")
@click.argument("voters", metavar="VOTER...", nargs=-1, required=True)
@click.option(
    "--machines",
    metavar="N",
    type=click.IntRange(min=1),
    required=True,
    help="How many machines the cluster has, from your own records. Count those that are gone.",
)
@click.option(
    "--gone", metavar="NAME...", multiple=True, help="The machines whose disks are gone for good."
)
@login.where("The cluster folder, whose token is the only one that works without a leader.")
@login.credentials
def declare_lost(
    url: str,
    code: str,
    voters: tuple[str, ...],
    machines: int,
    gone: tuple[str, ...],
    where: str,
    token_file: Path | None,
    ca: str | None,
) -> None:
    """Tell the waiting voters that other voters' disks are gone.

    Start every machine that still has its disk first, or commits may be lost. Copy CODE and each
    VOTER from URL/v1/health. A code works only once.

    Nothing is declared unless the machines that answer and those after --gone make N, and every
    known machine that does not answer is among the latter.
    """
    connect = partial(login.one_node, where=where, token_file=token_file, ca=ca)
    first = _wait_of(url, connect(url).json("GET", "/v1/lost-voters"))
    if first.code != code:
        raise ConflictError(
            f"The node does not wait under that code. It is {first.answer['voting']}"
        )
    if unknown := sorted(set(voters) - set(first.missing)):
        names = ", ".join(first.missing)
        raise ConflictError(f"The node does not wait for {unknown[0]}, but for {names}.")
    lost = {first.missing[voter] for voter in voters}
    waits = _survey(connect, first, where)
    click.echo(_describe(waits, lost))
    _check_none_runs(waits, voters)
    _check_all_are_counted(first, waits, machines, set(gone))
    _check_frontier(first, waits)

    _declare(connect(url), code, list(voters))
    # Only the voter with the newest log can be elected, so each must know.
    for member, wait in waits.items():
        if wait and wait.code not in (None, code):
            _pass_on(connect(member.url), wait, voters, member)
    click.echo(f"Declared lost: {', '.join(voters)}.")


def _wait_of(url: str, answer: dict[str, Any]) -> Wait:
    if "frontier" not in answer:
        raise ConflictError(
            f"Nothing was declared: {url} runs an earlier release, which the others refuse, and "
            "its disk may be sound. Upgrade it and start it again."
        )
    code = re.search(r"declare-lost URL (\w+)", answer["voting"])
    missing = dict(re.findall(r"voter (\S+) at (\S+:\d+)", answer["voting"]))

    def member(node: dict[str, str]) -> Member:
        return Member(node["machine"], node["url"], node["address"])

    members = [member(node) for node in answer["nodes"]]
    roster = {member(node): node["since"] for node in answer["nodes"] + answer["roster"]}
    voter, machine, index = answer["voter"], answer["machine"], answer["index"]
    return Wait(code[1] if code else None, missing, voter, members, machine, index, roster, answer)


def _survey(connect: Connect, first: Wait, where: str) -> dict[Member, Wait | None]:
    """Asks the members that the log knows, and any that those know to have joined later."""
    waits: dict[Member, Wait | None] = {}
    members = sorted(_with_folder(where, first.members))
    with ThreadPoolExecutor(MAX_THREADS) as pool:
        while members:
            waits |= zip(members, pool.map(partial(_ask, connect), members), strict=True)
            known = {member.machine for member in waits}
            rosters = (wait.roster for wait in (first, *waits.values()) if wait)
            later = {it for roster in rosters for it in roster if roster[it] > first.index}
            members = sorted(it for it in later if it.machine not in known)
    return waits


def _ask(connect: Connect, member: Member) -> Wait | None:
    """What `member` waits for. Another machine's node at its URL is no answer."""
    try:
        transport = connect(member.url)
        transport.timeout_s = ASK_TIMEOUT_S
        answer = transport.json("GET", "/v1/lost-voters")
    except Error:
        return None
    wait = _wait_of(member.url, answer)
    return wait if wait.machine == member.machine else None


def _with_folder(where: str, members: list[Member]) -> list[Member]:
    """Adds what a launcher has recorded: newer URLs, and machines that an old log lacks."""
    nodes = [node for node in ClusterFolder(where).read()["nodes"] if "machine" in node]
    recorded = [Member(node["machine"], node["url"], node.get("address", "")) for node in nodes]
    by_place = {(it.machine, it.address): it for it in recorded}
    known = {member.machine for member in members}
    updated = [by_place.get((it.machine, it.address), it) for it in members]
    return updated + [it for it in recorded if it.machine not in known]


def _describe(waits: dict[Member, Wait | None], lost: set[str]) -> str:
    rows = [
        [it.machine, it.url, "yes" if wait else "no", "declared lost" if it.address in lost else ""]
        for it, wait in waits.items()
    ]
    return table(["machine", "url", "answers", "disk"], rows)


def _check_none_runs(waits: dict[Member, Wait | None], voters: tuple[str, ...]) -> None:
    for member, wait in waits.items():
        if wait and wait.voter in voters:
            raise ConflictError(
                f"Nothing was declared: voter {wait.voter} runs with its disk at {member.url}, "
                "and only the other voters cannot reach it. Repair the network between them, or "
                "restart it with their addresses in --join."
            )


def _check_all_are_counted(
    first: Wait, waits: dict[Member, Wait | None], machines: int, gone: set[str]
) -> None:
    if silent := sorted({it.machine for it, wait in waits.items() if wait is None} - gone):
        raise InvalidError(
            f"Nothing was declared: {', '.join(silent)} did not answer, and may hold newer "
            "commits. Start them, or name them after --gone if their disks are gone for good."
        )
    answering = {first.machine, *(it.machine for it, wait in waits.items() if wait)} - gone
    if (count := len(answering) + len(gone)) != machines:
        advice = (
            "The others may hold newer commits. Start them, or name them after --gone"
            if count < machines
            else "Check the names after --gone, and count every machine that is listed"
        )
        raise InvalidError(
            f"Nothing was declared: {len(answering)} machines answer and {len(gone)} are named as "
            f"gone, which is not {machines}. {advice}."
        )


def _check_frontier(first: Wait, waits: dict[Member, Wait | None]) -> None:
    answers = [wait.answer for wait in (first, *waits.values()) if wait]
    if frontier := missing_frontier(
        [it for it in answers if it["cluster"] == first.answer["cluster"]]
    ):
        raise ConflictError(
            f"Nothing was declared: {frontier} was committed, and no log that answers has it. "
            "Start the voter that has it. If all such disks are gone, use `stratus rescue`."
        )


def _declare(transport: Transport, code: str | None, voters: list[str]) -> None:
    transport.json("POST", "/v1/lost-voters", {"code": code, "voters": voters}, repeatable=False)


def _pass_on(transport: Transport, wait: Wait, voters: tuple[str, ...], member: Member) -> None:
    try:
        if missed := [voter for voter in voters if voter in wait.missing]:
            _declare(transport, wait.code, missed)
        if more := sorted(set(wait.missing) - set(voters)):
            click.echo(f"{member.url} also misses {', '.join(more)}. Read its /v1/health.")
    except ConflictError:
        pass  # It has stopped waiting, because a leader has been elected.
    except Error as error:
        click.echo(f"If {member.url} still waits, repeat the command for it. {error}")
