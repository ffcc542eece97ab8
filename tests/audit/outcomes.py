"""What a whole simulation came to: after a restore or a drill, or as the service published it."""

import itertools
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

import stratus

from . import arithmetic, products, workload
from .record import Event
from .verdict import Judge, Promise


def cells(state: xr.Dataset | arithmetic.Columns) -> str:
    fields = {name: np.asarray(state[name]) for name in arithmetic.FIELDS}
    return workload.fingerprint(workload.packed(fields, (0, 0, 0), fields["u"].shape, None))


def seen(sim: stratus.Simulation) -> dict[str, Any]:
    """A storm simulation's digests, each batch's first iteration, and its newest cells."""
    digests = [commit.digest for commit in sim.history(0).commits]
    batches = {ack.id: ack.first_iteration for ack in sim.batches()}
    state, derived = sim.read(last := len(digests) - 1).load(), sim.derive(last, **products.ASKED)
    found = b"".join(derived[name].values.tobytes() for name in products.ASKED)
    agree = found == products.answer({name: state[name].values for name in arithmetic.FIELDS})
    newest = cells(state) if agree else "the products are not those of the cells"
    return {"digests": digests, "batches": batches, "cells": newest}


def restores_are_whole(
    judge: Judge, digests: Sequence[str], fingerprints: Mapping[int, str], firsts: Mapping[str, int]
) -> None:
    """Compares each restore with the main simulation's reference, and with its batches."""
    for event in judge.of("restored"):
        found = event.sent
        judge.require(Promise.RESTORED, not found["problems"], event, "the archive is unsound")
        if "digests" in found:
            last = len(found["digests"]) - 1
            judge.require(Promise.RESTORED, last >= found["reported"], event, "a commit is lost")
            is_exact = (found["digests"], found["cells"]) == (
                digests[: last + 1],
                fingerprints[last],
            )
            judge.require(Promise.RESTORED, is_exact, event, "other bits")
            needed = {id: first for id, first in firsts.items() if first <= last}
            is_whole = needed.items() <= found["batches"].items() <= firsts.items()
            judge.require(Promise.RESTORED, is_whole, event, "other batches")


def drills_end_well(judge: Judge) -> None:
    for event in judge.of("drill"):
        found, promise = event.sent, Promise[event.sent["promise"]]
        judge.require(promise, not found["problems"], event, "the drill failed")
        if "digests" in found:
            batches = [
                arithmetic.Batch(first, workload.observations(found["shape"], int(id)))
                for id, first in found["batches"].items()
            ]
            initial, digests = workload.initial(tuple(found["shape"]), found["seed"]), []
            for state in arithmetic.states(initial, batches, found["until"]):
                digests.append(workload.digest(state))
            is_exact = (found["digests"], found["cells"]) == (digests, cells(state))
            judge.require(promise, is_exact, event, "other bits")
            is_whole = found["acknowledged"].items() <= found["batches"].items()
            judge.require(promise, is_whole, event, "other batches")


def analyses_are_as_stated(judge: Judge) -> None:
    for event in judge.of("published"):
        _check_service(judge, event, event.sent)


def _check_service(judge: Judge, event: Event, run: dict[str, Any]) -> None:
    def require(holds: object, otherwise: str) -> None:
        judge.require(Promise.PUBLISHED, holds, event, otherwise)

    analyses, good, length = run["analyses"], run["good"], run["iterations"]
    stated = {pair for analysis in analyses for pair in analysis["inputs"].items()}
    require(sorted(name for name, _ in stated) == sorted(good), "a file is lost, or counts twice")
    require(run["rejected"] == run["bad"], "other files were rejected")
    batches = [
        arithmetic.Batch(first, workload.observations(run["shape"], good[name]))
        for name, first in stated
        if name in good
    ]
    initial = workload.initial(tuple(run["shape"]), run["seed"])
    states = arithmetic.states(initial, batches, len(analyses) * length)
    ends = itertools.islice(enumerate(states), length, None, length)
    for analysis, (iteration, state) in zip(analyses, ends, strict=True):
        is_exact = (analysis["iteration"], analysis["cells"]) == (iteration, cells(state))
        require(is_exact, f"other bits at {iteration}")
        live = range(iteration - length - arithmetic.LIFETIME + 2, iteration + 1)
        due = {name for name, first in stated if first in live}
        require(analysis["inputs"].keys() == due, f"other inputs at {iteration}")
