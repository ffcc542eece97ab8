"""Publishes analyses beside the cycles, so that a slow or full disk does not delay a forecast."""

import hashlib
import json
import logging
import shutil
import threading
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple, Self

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.client.state import export_memory
from stratus.folder import flush
from stratus.service import commands, metrics
from stratus.service.journal import Cycle, Journal
from stratus.service.settings import Settings
from stratus.time_axis import TimeAxis

log = logging.getLogger(__name__)


class Listing(NamedTuple):
    """An analysis's digest, and its batches as JSON."""

    digest: str
    inputs: str

    @property
    def identity(self) -> tuple[str, str]:
        """What the journal keeps of it."""
        return self.digest, hashlib.sha256(self.inputs.encode()).hexdigest()


class Publisher:
    """Exports each analysis, points `latest` to it, and then runs the command that tells others."""

    def __init__(self, simulation: Simulation, settings: Settings, journal: Journal) -> None:
        self._simulation, self._settings, self._journal = simulation, settings, journal
        self._thread, self._stop = ThreadPoolExecutor(1), threading.Event()
        self._passes: list[Future[None]] = []
        self._committed = 0
        self._memory = settings.export and export_memory(simulation._description)
        #: The cycles whose last attempt has failed, with the one that has waited longest first.
        self._failed: dict[Cycle, None] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.shutdown(cancel_futures=True)

    def publish_through(self, committed: int) -> None:
        """Begins to publish all that is due up to this commit."""
        self._committed = committed
        while self._passes and self._passes[0].done():
            self._passes.pop(0).result()
        self._passes.append(self._thread.submit(self._pass, committed))

    def keep_up(self, timeout_s: float) -> None:
        """Waits for all but the newest analysis, so that none expires while cycles catch up."""
        wait(self._passes[:-1], timeout_s)

    def finish(self) -> None:
        """Waits for all analyses, and raises unless they are all published."""
        for each in self._passes:
            each.result()
        if self._failed:
            raise errors.Error("Some analyses were not published. Start the service again.")

    def _pass(self, committed: int) -> None:
        new = [it for it in self._journal.due_through(committed) if it not in self._failed]
        old = list(self._failed)
        for cycle in new:
            self._attempt(cycle)
        # Old failures must not hold up a new analysis.
        for cycle in old:
            if self._committed > committed or not self._attempt(cycle):
                break

    def _attempt(self, cycle: Cycle) -> bool:
        if self._stop.is_set():
            return False
        self._failed.pop(cycle, None)
        try:
            self._publish(cycle)
            return True
        except commands.CommandError as error:
            log.error("cannot tell of %s, and will try again: %s", cycle.date(), error)
            metrics.failed_commands.inc()
        except errors.ExpiredError:
            # This raises if it is the handle that has expired.
            self._simulation.status()
            log.error("the analysis of %s expired before it could be exported", cycle.date())
            metrics.failed_exports.inc()
            self._journal.mark_published(cycle, None, None)
            return True
        except (errors.UnavailableError, errors.AccessError):
            raise
        except (errors.Error, OSError) as error:
            log.error(
                "cannot write the analysis of %s, and will try again: %s", cycle.date(), error
            )
            metrics.failed_exports.inc()
        self._failed[cycle] = None
        return False

    def _publish(self, cycle: Cycle) -> None:
        # The listing takes several flushes, and a new analysis is exported meanwhile.
        with ThreadPoolExecutor(1) as thread:
            listing = thread.submit(self._list, cycle)
            earlier = self._journal.published(cycle)
            if not earlier[0] or earlier != listing.result().identity:
                folder = self._settings.export
                path = folder and self._export(folder.absolute(), cycle, listing)
                digest = listing.result().digest
                if earlier[0]:
                    log.warning(
                        "the analysis of %s has changed since it was published", cycle.date()
                    )
                if command := self._settings.notify:
                    commands.run(command, self._settings, cycle, analysis=path or "", digest=digest)
                log.info("published the analysis of %s", cycle.date())
        self._journal.mark_published(cycle, *listing.result().identity)
        if cycle.until == self._committed:
            metrics.published_date.set(cycle.date_s)

    def _list(self, cycle: Cycle) -> Listing:
        """Finds what an analysis is made of, and adds its new batches to the journal."""
        history = self._simulation.history(cycle.first - 1, cycle.until + 1)
        acks = [ack for ack in history.batches if ack.first_iteration <= cycle.until]
        new = [ack for ack in acks if ack.first_iteration >= cycle.first]
        self._journal.add_batches(new)
        lifetime = self._simulation._description["model"]["lifetime"]
        # A batch that was set aside is also listed with the first iteration that lacks it.
        acks = [it for it in acks if it.end(lifetime) + it.is_set_aside > cycle.first]
        return Listing(history.commits[-1].digest, json.dumps([*map(asdict, acks)]))

    def _export(self, folder: Path, cycle: Cycle, listing: Future[Listing]) -> Path:
        def notes() -> dict[str, str]:
            return {"stratus_inputs": listing.result().inputs}

        name = self._settings.name
        dated = Path(cycle.date("%Y-%m-%d"), f"{name}-{cycle.date('%Y%m%dT%H%M%SZ')}.zarr")
        held = _attributes(path := folder / dated)
        old = held.get("stratus_digest")
        if not old or (old, held.get("stratus_inputs")) != listing.result():
            if old:
                shutil.copytree(
                    path, folder / "superseded" / f"{path.stem}-{old}.zarr", dirs_exist_ok=True
                )
            state = self._dated(cycle)._state(cycle.until)
            state.export(path, overwrite=True, progress=False, notes=notes)
        # The last service may have been killed just after it had renamed the store.
        flush(path.parent)
        _link(folder / f"{name}-{cycle.until:09d}.zarr", dated)
        if not (latest := folder / "latest").is_symlink() or latest.readlink() < dated:
            _link(latest, dated)
        flush(folder)
        return path

    def _dated(self, cycle: Cycle) -> Simulation:
        """A handle in whose Datasets the cycle's last commit has its date."""
        metadata = self._simulation._description["metadata"]
        axis = TimeAxis(start_ns=cycle.date_s * 10**9 - cycle.until, step_ns=1)
        return self._simulation._altered(metadata=metadata | {"time": asdict(axis)})


def _attributes(store: Path) -> dict[str, str]:
    """Those of an export, or none if there is no readable one."""
    try:
        return json.loads((store / "zarr.json").read_text())["attributes"]
    except (FileNotFoundError, ValueError, KeyError):
        return {}


def _link(path: Path, target: Path) -> None:
    """Makes or replaces a symbolic link in one step."""
    (draft := path.with_name(f".{path.name}.new")).unlink(missing_ok=True)
    draft.symlink_to(target)
    draft.replace(path)
