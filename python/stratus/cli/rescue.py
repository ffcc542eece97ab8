"""`stratus rescue`: rebuilds a cluster from its surviving nodes, after most voters are lost."""

import contextlib
import hashlib
import json
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click

from stratus.cli import login
from stratus.cli.frontier import highest_frontier, missing_frontier
from stratus.client.transport import Transport
from stratus.errors import ConflictError, Error, UnavailableError
from stratus.folder import ClusterFolder

#: A node spends up to 4 s of this on looking for a leader.
SURVEY_TIMEOUT_S = 10.0
START_TIMEOUT_S = 600.0
VERIFY_TIMEOUT_S = 60.0
MAX_THREADS = 256
MAX_NAMED = 20

#: A node's response to `GET /v1/rescue`, and its `url`.
Survey = dict[str, Any]
Connect = Callable[[str], Transport]


@click.command()
@click.argument("urls", metavar="[URL]...", nargs=-1)
@click.option("--confirm", metavar="CODE", help="Carry out the rescue that printed this code.")
@login.where("The cluster folder, whose token is the only one that works without a leader.")
@login.credentials
def rescue(
    urls: tuple[str, ...], confirm: str | None, where: str, token_file: Path | None, ca: str | None
) -> None:
    """Rebuild a cluster that has lost most voters' disks.

    Without --confirm, it only reports what is left and what may be lost. It asks the nodes that the
    cluster folder lists, those at each URL, and all that these know of. Do not restart the nodes
    first: a running node has the ledger in memory. After a rescue, the same command adds the nodes
    that were left out.
    """
    connect = partial(login.one_node, where=where, token_file=token_file, ca=ca)
    folder = ClusterFolder(where)
    nodes = _survey(connect, [*urls, *folder.urls(), *folder.member_urls()])
    founder, others = _choose(nodes)
    has_begun = founder["has_leader"]
    if has_begun:
        click.echo(f"The rescued cluster can take in {_names(node['url'] for node in others)}.")
    else:
        survivors = {"survivors": [node["disk"] for node in (founder, *others)]}
        rehearse = partial(connect(founder["url"]).json, "POST", "/v1/rescue/found")
        held = _held(connect, [founder, *others], rehearse(survivors)["needed"])
        report = rehearse(survivors | {"held": held})
        click.echo("\n".join(_describe(founder, others, report)))
        click.echo("\n".join(_describe_archive(connect(founder["url"]), report)))
    code = _code(founder, others)
    if confirm is None:
        click.echo(f"Nothing has been changed. To go on, add `--confirm {code}`.")
        return
    if confirm != code:
        raise ConflictError("That code is not for these processes. Run without --confirm first.")
    cluster = founder["cluster"]
    if not has_begun:
        order = survivors | {"code": founder["code"]}
        founded = connect(founder["url"]).json("POST", "/v1/rescue/found", order, repeatable=False)
        cluster = founded["cluster"]
        # Until the founder leads, the others keep their ledgers for another attempt.
        _await_joining(connect, cluster, founder)
    _in_parallel(partial(_move, connect, cluster, founder["address"]), others)
    click.echo(f"The cluster is rescued, and {len(others) + (not has_begun)} nodes have joined it.")


def _survey(connect: Connect, urls: list[str]) -> list[Survey]:
    """Asks the nodes at `urls`, and every member that their ledgers list."""

    def ask(url: str) -> Survey | None:
        with contextlib.suppress(UnavailableError):
            transport = connect(url)
            transport.timeout_s = SURVEY_TIMEOUT_S
            return transport.json("GET", "/v1/rescue") | {"url": url}
        return None

    asked: set[str] = set()
    by_code: dict[str, Survey] = {}
    while due := sorted({url.rstrip("/") for url in urls} - asked):
        asked.update(due)
        found = [node for node in _in_parallel(ask, due) if node]
        by_code = {node["code"]: node for node in found} | by_code
        urls = [member["url"] for node in found for member in node["members"]]
        # Where the operator chose HTTPS, the token never travels without it.
        if any(url.startswith("https:") for url in due):
            urls = [url for url in urls if url.startswith("https:")]
    return sorted(by_code.values(), key=lambda node: node["url"])


def _held(connect: Connect, nodes: list[Survey], needed: list[tuple[str, int]]) -> str:
    """A `1` for each needed record that one of the nodes has on its disk, and else a `0`."""

    def ask(node: Survey) -> set[str]:
        transport, deadline = connect(node["url"]), time.monotonic() + VERIFY_TIMEOUT_S
        while not (inventory := transport.json("GET", "/v1/rescue/records"))["is_complete"]:
            if time.monotonic() > deadline:
                click.echo(f"{node['url']} has not read all its disk yet, and may hold more.")
                break
            time.sleep(0.5)
        stored = inventory["records"].items()
        return {key for key, index in stored if key in counts_from and index >= counts_from[key]}

    counts_from = dict(needed)
    held = set().union(*_in_parallel(ask, nodes))
    return "".join("01"[key in held] for key, _ in needed)


def _choose(nodes: list[Survey]) -> tuple[Survey, list[Survey]]:
    """The node with the newest ledger, and the nodes that are to be moved to its cluster."""
    sources = [node for node in nodes if node["members"]]
    if not sources:
        raise UnavailableError(
            f"{len(nodes)} nodes respond, and none has a ledger. Only a voter keeps one on disk. "
            "Start any former voter that has its folder, or give a running node's URL."
        )
    replaced = _formers(sources)
    sources = [node for node in sources if node["cluster"] not in replaced]
    if len({node["cluster"] for node in sources}) != 1:
        raise ConflictError("These nodes belong to several clusters. Stop all but one cluster.")
    founder = max(sources, key=lambda node: (node["has_leader"], node["rank"]))
    formers = _formers(sources)
    wanted = formers if founder["has_leader"] else {*formers, founder["cluster"]}
    others = [node for node in nodes if node["cluster"] in wanted and node is not founder]
    # An interrupted rescue can leave a node with a new cluster id and no ledger.
    strays = [node for node in nodes if node["cluster"] not in {*wanted, founder["cluster"]}]
    others += [node for node in strays if _formers([node]) & wanted and not node["members"]]
    for node in [node for node in others if node["epoch"] not in (None, *founder["epochs"])]:
        click.echo(f"{node['url']} is left out: its folder is from an epoch that the ledger lacks.")
        others.remove(node)
    if founder["has_leader"] and not others:
        raise ConflictError(f"{founder['url']} has a leader, so the cluster needs no rescue.")
    own = [node for node in nodes if node["cluster"] == founder["cluster"]]
    if not founder["has_leader"]:
        _check_most_logs_are_lost(founder, own)
    return founder, others


def _formers(nodes: list[Survey]) -> set[int]:
    return {it for node in nodes for it in node["former_clusters"] if it != node["cluster"]}


def _check_most_logs_are_lost(founder: Survey, nodes: list[Survey]) -> None:
    # A node may have come back at another address than the voters know.
    known_at = {member["disk"]: member["address"] for member in founder["members"]}

    def with_logs(voters: list[str]) -> list[Survey]:
        """A former voter and a recruit have logs too, but no vote."""
        named = (it for it in nodes if {it["address"], known_at.get(it["disk"])} & set(voters))
        return [node for node in named if node["has_log"]]

    # A voter's log names all voters, and a ledger only those that were ready.
    voters = max(with_logs(founder["voters"]), key=lambda it: it["rank"], default=founder)["voters"]
    logs = len(with_logs(voters))
    if founder["is_blank"] and not founder["former_clusters"]:
        raise ConflictError(
            "The only ledger is from before the cluster had a second voter, and holds nothing. "
            f"Follow the advice in {founder['url']}/v1/health."
        )
    # A voter that restarts as the only one never leads again.
    is_alone = len(voters) <= 1
    is_stuck = is_alone or missing_frontier(nodes) or any(node["is_refusing"] for node in nodes)
    if not is_stuck and 2 * logs >= max(len(voters), 1):
        raise ConflictError(
            f"{logs} voters have their logs, so the cluster may go on with no loss. Follow the "
            "advice in each voter's /v1/health, which may be `stratus declare-lost`."
        )


def _code(founder: Survey, others: list[Survey]) -> str:
    """A hash of the processes that take part. Each of them is replaced when it obeys an order."""
    codes = [node["code"] for node in others] + [founder["has_leader"] or founder["code"]]
    return hashlib.sha256(json.dumps(codes).encode()).hexdigest()[:16]


def _describe(founder: Survey, others: list[Survey], report: dict[str, Any]) -> Iterable[str]:
    disks = {node["disk"] for node in (founder, *others)}
    lost = [
        f"{it['machine']} ({it['url']})" for it in founder["members"] if it["disk"] not in disks
    ]
    yield f"{len(disks)} nodes survive. The newest ledger is at {founder['url']}."
    yield f"Given up as lost: {_names(lost) or 'no node'}."
    for simulation in report["simulations"]:
        yield from _describe_simulation(**simulation)
    if report["lost_files"]:
        yield f"LOST: {report['lost_files']} files, which hold models or old batch ids and commits."
    own = [node for node in (founder, *others) if node["cluster"] == founder["cluster"]]
    if frontier := highest_frontier(own):
        yield f"The survivors know that the log was committed up to {frontier}."
        if (lacking := frontier.version - founder["rank"][1]) > 0:
            yield f"LOST: at least {lacking} committed entries of the log, which this ledger lacks."
    yield (
        "Whatever the lost voters logged after this ledger is lost, even if it was acknowledged: "
        "later commits and batches, new simulations, and changes of tags and tokens."
    )


def _describe_archive(founder: Transport, report: dict[str, Any]) -> Iterable[str]:
    """Compares the newest commits in the archive with those that the rescue would keep."""
    try:
        archive = founder.json("GET", "/v1/rescue/archive", repeatable=False)
    except Error as error:
        yield f"The archive may have newer commits, but cannot be read: {error}"
        return
    if archive["location"] is None:
        yield "This ledger knows of no archive."
        return
    yield f"The archive at {archive['location']} has {len(archive['commits'])} simulations."
    kept = {it["name"]: it["committed"] for it in report["simulations"]}
    for name, newest in archive["commits"].items():
        if (committed := kept.get(name)) is not None and committed >= newest:
            yield f"  {name}: its newest archived commit is {newest}."
        else:
            yield (
                f"  LOST: {name} is archived up to commit {newest}, which this ledger lacks. "
                "`stratus archive restore` on a new cluster would keep it."
            )


def _describe_simulation(name: str, committed: int | None, **left: Any) -> Iterable[str]:
    if committed is None:
        yield (
            f"{name}: {left['lost_blocks']} pieces of its first state have to be loaded. "
            "A restore loads them by itself."
        )
    else:
        batches = left["batches"]
        yield f"{name}: the newest commit is {committed}, and {batches} batches are recorded."
    if (whole := left["newest_whole"]) != committed:
        remedy = f"they are computed again from commit {whole}, if its later batches survive"
        remedy = "no commit is whole, so it is LOST" if whole is None else remedy
        yield f"  {left['lost_blocks']} blocks of that commit have no surviving holder; {remedy}."
    if left["damaged_tags"]:
        yield f"  Tags with blocks that have no surviving holder: {_names(left['damaged_tags'])}."
    if lost := [f"{a}" if a == b else f"{a} to {b}" for a, b in left["lost_commits"]]:
        yield f"  LOST: kept commits with blocks that have no surviving holder: {_names(lost)}."
    if left["lost_batches"]:
        yield f"  LOST: batches with no surviving holder: {_names(left['lost_batches'])}."
    if left["is_model_lost"]:
        yield "  LOST: its compiled model. Its stored commits can still be exported."


def _move(connect: Connect, cluster: int, seed: str, node: Survey) -> None:
    order = {"code": node["code"], "cluster": cluster, "seed": seed}
    connect(node["url"]).json("POST", "/v1/rescue/join", order, repeatable=False)
    _await_joining(connect, cluster, node)


def _await_joining(connect: Connect, cluster: int, node: Survey) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(Error):
            now = connect(node["url"]).json("GET", "/v1/rescue")
            if now["cluster"] == cluster and now["has_leader"]:
                return
        time.sleep(0.2)
    raise UnavailableError(f"{node['url']} has not joined. Read its log, and rescue again.")


def _in_parallel(function: Callable[[Any], Any], items: list[Any]) -> list[Any]:
    with ThreadPoolExecutor(MAX_THREADS) as pool:
        return list(pool.map(function, items))


def _names(names: Iterable[str]) -> str:
    names = list(names)
    more = f" and {len(names) - MAX_NAMED} more" if len(names) > MAX_NAMED else ""
    return ", ".join(names[:MAX_NAMED]) + more
