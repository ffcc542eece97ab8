"""Tells the journal's simulation, and its forks, from any other.

Its identity is not enough, since the simulations of storage format 9 share theirs between clusters.
"""

import contextlib
from typing import Any

from stratus.client.assignment import FORECAST_ID
from stratus.client.simulation import Simulation
from stratus.errors import AccessError, ConflictError, ExpiredError, InvalidError, NotFoundError
from stratus.service.journal import Cycle, Journal
from stratus.service.lineage import by_identity, first_commit
from stratus.service.publishing import described
from stratus.service.settings import Settings

_REFUSALS = AccessError, ConflictError, ExpiredError, InvalidError, NotFoundError


def refusal(settings: Settings, name: str | None = None) -> ConflictError:
    """What is said of another simulation than the journal's, which may have another `name`."""
    if name not in (None, settings.name):
        return ConflictError(
            f"{settings.folder} has fed {name}, and {settings.name} is no new fork of that. Give "
            f"`--name {name}`. Or to begin again with {settings.name}, remove {settings.records}."
        )
    return ConflictError(
        f"This cluster's {settings.name} is not the simulation that {settings.folder} has fed. "
        f"Restore that one. Or to begin again with this one, remove {settings.records}."
    )


def is_fork(found: Simulation, journal: Journal) -> bool:
    """Whether a simulation begins with a commit of the journal's history, as after `go-on`."""
    identities = [it[1] for it in (journal.simulation(), *journal.former()) if it]
    start = next(found._commits(0, None), None)
    if not start or found.identity in identities:
        return False
    first = start["iteration"]
    if _first_changed(found, journal, first):
        return False
    for parent in filter(None, (by_identity(found, it) for it in identities)):
        if any(it["digest"] == start["digest"] for it in parent._commits(first, first + 1)):
            # Simulations that have nothing else in common may have the same first guess.
            return first > 0 or bool(parent.status()["doubt"])
        if first > first_commit(parent):
            # Older simulations belong to the journal's history only up to where this one began.
            return False
    if by_identity(found, identities[0]):
        return False
    # Its parent has been deleted, and the journal has the digests of analyses alone.
    if (cycle := journal.last_through(first)) and cycle.until == first:
        return journal.published(cycle)[0] == start["digest"]
    ack = found.batch(last[0]) if (last := journal.last_batch_through(first)) else None
    return bool(ack and (ack.id, ack.first_iteration, ack.sequence) == last)


def is_former(found: Simulation, journal: Journal) -> bool:
    """Whether a fork had replaced this simulation, and the cluster has gone back to before that."""
    present = journal.simulation()
    if not present or found.identity not in (identity for _, identity in journal.former()):
        return False
    is_gone = by_identity(found, present[1]) is None
    return is_gone and not _first_changed(found, journal, found.committed)


def follow_fork(fork: Simulation, journal: Journal) -> list[str]:
    """Has the cycles after a fork's first commit repeated, as if that had been restored.

    Returns the files that it was made without, which the journal forgets.
    """
    start = next(fork._commits(0, None))
    without = _left_out(fork, start, journal)
    place = start["iteration"], start["sequences"][0]
    journal.follow(fork.name, fork.identity, _origin(fork), *place, without)
    return without


def _left_out(fork: Simulation, start: dict[str, Any], journal: Journal) -> list[str]:
    """The later files that a fork lacks, if it has taken the later batches."""
    later = start["sequences"][1], fork.status()["batch_count"]
    known = dict(journal.batches_between(*later))
    kept = {ack.sequence: ack for ack in fork.batches(*later)}
    gaps = [id for id, sequence in known.items() if sequence not in kept and not fork.batch(id)]
    has_later = any(
        known.get(it.id) == it.sequence and it.first_iteration > start["iteration"]
        for it in kept.values()
    )
    if gaps and not has_later and (parent := journal.simulation()):
        # The fork may have left out all of them. Only the call that made it can be repeated.
        asked = {"name": fork.name, "iteration": start["iteration"], "without": gaps}
        with contextlib.suppress(*_REFUSALS):
            route = f"/v1/simulations/~{parent[1]}/fork"
            fork._transport.change("POST", route, asked | {"later_batches": True}, kind="create")
            has_later = True
    # A forecast is made again.
    return [id for id in gaps if has_later and not FORECAST_ID.fullmatch(id)]


def follow_former(former: Simulation, journal: Journal) -> None:
    """Has the cycles after its newest commit repeated, as after any restore."""
    status = former.status()
    place = status["committed"], status["batch_count"]
    journal.follow(former.name, former.identity, _origin(former), *place, [])


def check_history(
    simulation: Simulation, journal: Journal, settings: Settings, accepts_older: bool
) -> None:
    """Refuses another simulation. Has the cycles that someone has repeated published again."""
    if journal.origin() not in (None, _origin(simulation)):
        raise refusal(settings)
    status = simulation.status()
    if changed := _first_changed(simulation, journal, status["committed"]):
        # Unless it has just been restored to a chosen commit, it may be an abandoned history.
        if not journal.origin() or status["rewind_count"] <= journal.rewind_count():
            raise refusal(settings)
        journal.rewind(changed.first - 1, status["batch_count"])
    if status["rewind_count"] < journal.rewind_count() and not accepts_older:
        raise ConflictError(
            f"This cluster's {settings.name} is from before a restore to a chosen commit, so it "
            "may still have an input that was taken back. Use the cluster that replaced it. Or if "
            "it has no such input, as after `stratus archive unset`, give --accept-older once."
        )
    if status["rewind_count"] != journal.rewind_count():
        journal.set_rewind_count(status["rewind_count"])


def _first_changed(simulation: Simulation, journal: Journal, commit: int) -> Cycle | None:
    """The cycle from which the published analyses up to `commit` are not the simulation's."""
    changed, due = None, {*journal.due_through(commit)}
    while (cycle := journal.last_through(commit)) and cycle.until >= first_commit(simulation):
        commit = cycle.first - 1
        if cycle not in due and (digest := journal.published(cycle)[0]):
            commits = simulation.history(cycle.until, cycle.until + 1).commits
            if any(it.digest == digest for it in commits):
                break
            changed = cycle
    return changed


def learn_origin(simulation: Simulation, commit: int, journal: Journal, settings: Settings) -> None:
    """Records the origin, once the simulation has the first analysis that may disprove it."""
    if journal.origin():
        return
    # The first cycle has no forecast, which could come out otherwise.
    if (cycle := journal.first_published()) and not journal.last_through(cycle.first - 1):
        if commit < cycle.until:
            return
        digest, inputs = journal.published(cycle)
        (own_digest, own_inputs), _ = described(simulation, cycle)
        # With other inputs it may be a restored one, which lacks a file.
        if digest != own_digest and inputs == own_inputs:
            raise refusal(settings)
    journal.set_origin(_origin(simulation))


def _origin(simulation: Simulation) -> str:
    first = next(simulation._commits(0, None))
    return f"{first['digest']} {simulation.status()['seed']}"
