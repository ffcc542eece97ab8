"""The file `keep-analyses`. While it exists, what the service cannot repeat alike is not replaced.

It guards the analyses of an earlier release, and those whose first guess was deleted to make room.
An operator removes it to give up all that it has guarded until then.
"""

from pathlib import Path

from stratus import durable
from stratus.errors import ConflictError
from stratus.service.journal import Cycle, Journal


class Guard:
    """The guard in this folder of records."""

    def __init__(self, records: Path, journal: Journal) -> None:
        self._path, self._journal = records.absolute() / "keep-analyses", journal

    def exists(self) -> bool:
        return self._path.exists()

    def create(self) -> None:
        if not self.exists():
            self._journal.forget_guarded()
            self._path.touch()
        durable.flush(self._path.parent)

    def cover_upgrade(self) -> None:
        """Guards the cycles of an earlier release, if the journal has just been upgraded."""
        if self._journal.is_just_upgraded():
            self.create()
            self._journal.guard_all_cycles()

    def keeps_earlier(self, cycle: Cycle) -> bool:
        """Whether an earlier release began this cycle, and its analysis must stay as it is."""
        is_earlier = cycle.until <= self._journal.guarded_through()
        return is_earlier and self.exists() and bool(self._journal.published(cycle)[0])

    def refusal(self, cycle: Cycle, reason: str) -> ConflictError:
        return ConflictError(
            f"The analyses from {cycle.date()} on would change, since {reason}. Restore the "
            "archive, or a later backup. Or to publish other analyses in their place, remove "
            f"{self._path}"
        )
