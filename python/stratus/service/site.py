"""What the service has on its own machine. It outlasts each session with the cluster."""

import contextlib
import fcntl
from collections.abc import Iterator
from dataclasses import dataclass, field

from stratus import durable
from stratus.errors import ConflictError
from stratus.service.clock import Clock
from stratus.service.copies import Copies
from stratus.service.guard import Guard
from stratus.service.inbox import Inbox, check_settling
from stratus.service.journal import Journal
from stratus.service.publishing import Publisher
from stratus.service.reading import Readers
from stratus.service.settings import Settings


@dataclass(frozen=True)
class Site:
    """The watched folder, the service's records in it, and its helpers."""

    settings: Settings
    journal: Journal
    guard: Guard
    inbox: Inbox
    copies: Copies
    readers: Readers
    publisher: Publisher
    clock: Clock = field(default_factory=Clock)


@contextlib.contextmanager
def opened(settings: Settings) -> Iterator[Site]:
    """The site, which no other service may use within the block."""
    if not settings.is_renamed:
        check_settling(settings.folder, settings.settle_s)
    records = durable.make_folder(settings.records)
    with contextlib.ExitStack() as stack:
        lock = stack.enter_context((records / "lock").open("w"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"Another service is watching {settings.folder}.") from None
        readers = stack.enter_context(contextlib.closing(Readers()))
        journal = stack.enter_context(contextlib.closing(Journal(records / "journal.sqlite")))
        durable.flush(records)
        (guard := Guard(records, journal)).cover_upgrade()
        (copies := Copies(records)).remove_all_but([it.copy or "" for it in journal.copied_files()])
        publisher = stack.enter_context(contextlib.closing(Publisher(settings, journal)))
        yield Site(settings, journal, guard, Inbox(settings.folder), copies, readers, publisher)
