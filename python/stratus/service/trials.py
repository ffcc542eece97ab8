"""Tries a failed iteration with other inputs: in a fork, or if none fits, on this machine."""

import contextlib
import logging
import os
from collections.abc import Sequence
from typing import Any

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.model import Model
from stratus.reference import reference
from stratus.service.forecast import Forecasts
from stratus.service.resending import TakenFiles
from stratus.service.site import Site

#: It leaves room for the trial's ending, within the 128 bytes of a name.
MAX_STEM = 90
#: A run on this machine holds about this many times its state, its assignments and its rows.
MEMORY_FACTOR = 8

log = logging.getLogger(__name__)


class Trials:
    """The trials of one simulation, whose `model` this is."""

    def __init__(
        self, cluster: Cluster, simulation: Simulation, site: Site, model: Model | None
    ) -> None:
        self._cluster, self._simulation, self._model = cluster, simulation, model
        self._files = TakenFiles(simulation, site)
        self._forecasts = Forecasts(simulation, site.settings, site.journal)

    def require_room(self) -> None:
        """Raises unless a trial fits on this machine, or else one has just run in a fork."""
        cells = self._simulation.read(commit := self._simulation.committed)
        # A result of the outside forecast is as large as the state.
        if self._model and _fits_in_memory(2 * cells.nbytes):
            return
        try:
            self._in_fork(range(commit + 1, commit + 2), [], cells)
        except errors.CapacityError as refusal:
            raise errors.InvalidError(
                "If a file makes the model fail, the service needs a trial to find it. That does "
                f"not fit on this machine, nor in a fork: {refusal}"
            ) from None

    def digest(
        self, iterations: range, kept: Sequence[Ack], without: list[str], state: Any
    ) -> str | None:
        """Runs iterations with only the `kept` inputs, and from any other `state`.

        Returns the last one's digest, or `None` if one fails.
        Raises `CapacityError` if that cannot be tried anywhere.
        """
        try:
            return self._in_fork(iterations, without, state)
        except errors.CapacityError as refusal:
            try:
                return self._here(iterations, kept, state)
            except (errors.InvalidError, MemoryError) as error:
                log.warning("no fork fits, and this machine cannot try the iteration: %s", error)
                raise refusal from None

    def _in_fork(self, iterations: range, without: list[str], state: Any) -> str | None:
        simulation = self._simulation
        name = f"{simulation.name[:MAX_STEM]}:trial-{simulation.id}"
        # A service that was killed may have left its trial.
        with contextlib.suppress(errors.NotFoundError):
            self._cluster.open(name).delete()
        # No trial is resumed, so none needs the tag of a reused name.
        simulation._transport.first_forks.clear()
        trial = simulation.fork(name, iterations[0] - 1, without=without, later_batches=True)
        try:
            if state is not None:
                trial.assign(state, f"{name}/state", at=iterations[0], progress=False)
            return trial.run(iterations[-1], progress=False).stratus_digest
        except errors.ModelError:
            return None
        finally:
            trial.delete()

    def _here(self, iterations: range, kept: Sequence[Ack], state: Any) -> str | None:
        if not self._model:
            raise errors.InvalidError("the service was not given the model")
        simulation, start = self._simulation, iterations[0] - 1
        cells = simulation.read(start)
        assigned = [(it, self._forecasts.source(it.id)) for it in kept if it.is_assignment]
        tables = self._files.tables([it for it in kept if not it.is_assignment])
        size = cells.nbytes * (1 + len(assigned)) + sum(table.nbytes for _, table in tables)
        if not _fits_in_memory(size):
            raise MemoryError(f"it needs about {MEMORY_FACTOR * size} bytes of memory")
        (commit,) = simulation.history(start, start + 1).commits
        try:
            result = reference(
                self._model,
                cells if state is None else state,
                assigned + tables,
                iterations[-1],
                start=start,
                statistics={key: it for key, it in commit.statistics.items() if it is not None},
                seed=simulation.status()["seed"],
                periodic=simulation._description["periodic"],
                grid=simulation.grid,
                progress=False,
            )
        except errors.ModelError:
            return None
        return result.digests[-1]


def _fits_in_memory(input_bytes: int) -> bool:
    return MEMORY_FACTOR * input_bytes <= os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
