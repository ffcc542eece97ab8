"""Gives a simulation the files that it has lost, just as they first counted."""

import logging
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.service import metrics
from stratus.service.copies import hash_of
from stratus.service.decoding import Decoder
from stratus.service.dividing import CycleBooking, FileSender, LateError, part_id
from stratus.service.faults import BadFileError, NotNowError, confirmed
from stratus.service.journal import SentFile
from stratus.service.reading import UnreadableError
from stratus.service.site import Site

log = logging.getLogger(__name__)


class TakenFiles:
    """The files that have counted, in taken/ or as the service's own copies."""

    def __init__(self, simulation: Simulation, site: Site) -> None:
        self._simulation, self._settings = simulation, site.settings
        self._journal, self._inbox, self._copies = site.journal, site.inbox, site.copies
        self._decoder = Decoder(simulation, site)

    def send_again(self, id: str, first: int) -> None:
        """Gives a simulation the file whose batch the journal has from iteration `first` on.

        The file is given up only if its bytes are gone. Any other trouble is raised.
        """
        name, spans = self._journal.file_of(id, first)
        sent = self._journal.file(name)
        if not (source := self._source(name, sent)):
            self._inbox.explain(name, "The cluster has lost this batch, and taken/ lacks its file.")
            return self._forget_lost(name, spans)
        if not sent:
            # In the first journals, the parts of two files may alternate. They keep that order.
            ids = {start: part_id(name, start) for start in spans}
            spans = {
                it: spans[it] for it in spans if ids[it] == id or self._simulation.batch(ids[it])
            }
        copy, acks = self._copies.make(source), []
        try:
            acks = self._send_spans(copy, sent, spans, first)
        except LateError:
            log.warning("%s is late, since someone else has run iteration %d", name, first)
            self._inbox.put_back(copy)
        except BadFileError as refusal:
            if id != name and self._simulation.batch(name):
                raise errors.ConflictError(
                    f"Only a part of {name} counts, and the rest cannot be made as it was: "
                    f"{refusal}\nTo go on with that part, move {source} elsewhere. To take it "
                    f"back, also restore a commit from before iteration {first}."
                ) from refusal
            self._inbox.explain(name, f"The cluster has lost this batch. {refusal}")
        finally:
            self._copies.remove(copy.parent.name)
        self._journal.add_batches(acks)
        self._forget_lost(name, {} if acks else spans)

    def send_lost_rows(self, ack: Ack) -> None:
        """Sends the rows again that a rescue has lost, of a batch that the simulation lists."""
        name, _ = self._journal.file_of(ack.id, ack.first_iteration)
        booking = CycleBooking(invalid=(self._journal.file(name) or self._settings).invalid)
        try:
            ((_, table),) = self.tables([ack])
            FileSender(self._simulation, ack.id, booking).send({0: table})
        except BadFileError as error:
            log.error("%s cannot be sent again: %s", ack.id, error)
            metrics.failed_uploads.inc()

    def set_aside_if_taken_back(self, id: str, first: int) -> None:
        """Leaves out a file that a restore to a chosen commit has kept, if taken/ lacks it."""
        name, spans = self._journal.file_of(id, first)
        sent, simulation = self._journal.file(name), self._simulation
        if not sent or sent.rewind_count >= simulation._description["rewind_count"]:
            return
        if (source := self._source(name, sent)) and hash_of(source) == sent.hash:
            return
        acks = filter(None, (simulation.batch(part_id(name, it)) for it in spans))
        if ids := [it.id for it in acks if not it.is_set_aside]:
            try:
                confirmed(partial(simulation.set_aside, ids), simulation.status)
            except BadFileError as refusal:
                return log.warning("taken/ lacks %s, but it counts: %s", name, refusal)
            self._inbox.explain(name, "It was taken back. Give a mended file another name.")

    def tables(self, acks: list[Ack]) -> list[tuple[Ack, Any]]:
        """The rows of batches that the simulation has. Raises `InvalidError` if a file is gone."""
        tables, found = {}, []
        for ack in acks:
            name, spans = self._journal.file_of(ack.id, ack.first_iteration)
            if name not in tables:
                if not (source := self._source(name, sent := self._journal.file(name))):
                    raise BadFileError(f"taken/ has no file for the batch {name}")
                tables[name] = self._read_as_sent(source, sent)
            (start,) = (it for it in spans if part_id(name, it) == ack.id)
            found.append((ack, tables[name].slice(start, spans[start])))
        return found

    def _forget_lost(self, name: str, starts: Iterable[int]) -> None:
        ids = (part_id(name, start) for start in starts)
        self._journal.forget_batches([id for id in ids if not self._simulation.batch(id)])

    def _send_spans(
        self, copy: Path, sent: SentFile | None, spans: dict[int, int | None], first: int
    ) -> list[Ack]:
        table, invalid = self._read_as_sent(copy, sent), (sent or self._settings).invalid
        sender = FileSender(self._simulation, copy.name, CycleBooking(first, invalid=invalid))
        return sender.send({start: table.slice(start, rows) for start, rows in spans.items()})

    def _read_as_sent(self, copy: Path, sent: SentFile | None) -> Any:
        """Without a record, which the first journals lack, the file is trusted."""
        if sent and hash_of(copy) != sent.hash:
            raise BadFileError("Its file has been changed since it was taken.")
        try:
            return self._decoder.read(copy, self._decoder.options_as_sent(sent))
        except UnreadableError as error:
            if sent:
                raise NotNowError(
                    f"{copy.name} was read before, but not now: {error}\nTo repeat its cycle "
                    "without it, remove it from taken/."
                ) from error
            raise

    def _source(self, name: str, sent: SentFile | None) -> Path | None:
        """After a restore to a chosen commit, taken/ decides, so that a file can be taken back."""
        taken = self._inbox.find(name)
        if sent and sent.copy and (own := self._copies.path(sent.copy, name)).exists():
            is_rewound = sent.rewind_count < self._simulation.status()["rewind_count"]
            if is_rewound and sent.has_moved and not self._inbox.has_taken(name):
                # A file of this name in the watched folder is a new one, such as a mended version.
                return taken
            if taken:
                return own
            if not is_rewound:
                self._inbox.add_taken(own)
                return own
        return taken
