"""Decides which of a call's files the simulation has, and the ids of the others.

1. A file is a repeat if its real path and its bytes are both those of a stored file. Of a batch
   that was stored without a path, the id stands for the path. It is refused if its path has had
   other bytes since, or if the caller calls it "new" and it was written after it was sent.
2. A file that matches a stored one only in part is refused, until the caller says for that file
   whether it is the "same" or a "new" one.
3. Any other file is new. Its key keeps a second client from storing it too.
"""

import contextlib
import json
import os
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from stratus.bounded_map import bounded_map
from stratus.client.stored_batches import (
    DIGITS,
    INDEXING,
    PATH_MARK,
    Known,
    Sighting,
    StoredBatches,
    dated_key,
    mixed,
    short_hash,
)
from stratus.client.table_files import (
    Hashes,
    InputFile,
    are_compatible,
    in_real_folder,
    partitions_of,
    stem,
)
from stratus.errors import ConflictError, InvalidError

#: How many of the refused files a message names.
MAX_NAMED = 10
_WRITTEN_AGAIN = "been written again, with the path and the bytes"


class Content(Protocol):
    """The rows of a file."""

    @property
    def count(self) -> int: ...

    def has(self, start: int, known: Known) -> bool:
        """Whether a stored batch has its rows from `start` on."""


class Choice(NamedTuple):
    """How a file is sent."""

    name: str
    #: Whether a stored file of that name is known to have its bytes.
    has_same_bytes: bool = False
    #: Its key and its source, unless the simulation has those.
    marks: Mapping[str, str] = {}
    #: Whether the caller has called it the same as the stored file, which is yet to be recorded.
    is_answer: bool = False


def answers(if_equal: Any, source: Any) -> dict[Path, str]:
    """What the caller has said, by real path. One word is only for a `source` that is a file."""
    if isinstance(if_equal, str):
        if_equal = {source if isinstance(source, str | os.PathLike) else "": if_equal}
    given = {} if if_equal is None else if_equal
    if not isinstance(given, Mapping) or any(it not in ("same", "new") for it in given.values()):
        raise InvalidError('`if_equal` maps the paths of files to "same" or "new".')
    return {in_real_folder(Path(path)): word for path, word in given.items()}


class FileIds:
    """The ids of one call's files. Threads may share it.

    Args:
        stored: It must be up to date.
        batch_sizes: The usual numbers of rows in the first batch of a divided file.
    """

    def __init__(
        self,
        files: Sequence[InputFile],
        stored: StoredBatches,
        read: Callable[[InputFile], Content],
        batch_sizes: Sequence[int],
        answers: Mapping[Path, str],
        threads: int,
    ) -> None:
        self._stored, self._read, self._batch_sizes = stored, read, batch_sizes
        self._answers, self._first_new = answers, stored.count
        self.hashes: Callable[[InputFile], Hashes] = cache(InputFile.hashes)
        self._source, self._partitions = cache(_source), cache(partitions_of)
        self._with_rows = cache(self._find_with_rows)
        readable = [it for it in bounded_map(self._if_readable, files, threads) if it]
        self._listed = {(self._source(it), self.hashes(it).digest) for it in readable}
        #: The stored files that no file repeats, by what may link them to one with other bytes.
        self._gone: dict[tuple[str, Any], set[str]] = defaultdict(set)
        with INDEXING:
            #: For each stored name, the file of this call that it stands for.
            self._owners = {name: it for it in readable if (name := self._repeated(it))}
            for name, (_, known) in stored.leading.items():
                for link in _links(name, known, is_repeated=name in self._owners):
                    self._gone[link].add(name)

    def check(self, files: Sequence[InputFile]) -> None:
        """Raises if the caller must answer for any of these files, and names them all."""
        doubts = {}
        for file in files:
            # A file that cannot be read is refused in its own turn.
            with contextlib.suppress(InvalidError):
                if isinstance(found := self._decide(file), dict):
                    doubts[file.path] = found
        if doubts:
            raise _refusal(doubts)

    def choose(self, file: InputFile) -> Choice:
        """Raises `ConflictError` if the caller must answer for the file."""
        if isinstance(found := self._decide(file), dict):
            raise _refusal({file.path: found})
        return found

    def _decide(self, file: InputFile) -> Choice | dict[str, str]:
        """The choice, or else the matches that stand in its way."""
        digest, source, stored = self.hashes(file).digest, self._source(file), self._stored
        answer = self._answer(file)
        new_key = dated_key(digest, source, self.hashes(file).changed_ns)
        # This may read the file, so it is done without the lock.
        alike = set() if answer == "new" or self._repeated(file) else self._with_rows(file)
        with INDEXING:
            if name := self._repeated(file):
                names = [*stored.from_path(source).values()]
                is_last = new_key in stored.keys if answer == "new" else [name] == names[-1:]
                if names and not is_last and answer != "same":
                    return {name: _WRITTEN_AGAIN}
                return Choice(name, name not in stored.leading or bool(stored.leading[name][1].key))
            key = mixed(digest, source) if digest in stored.keys else digest
            marks = {"key": new_key if answer == "new" else key, "source": source}
            if answer == "new" or not (matches := self._matches(file, alike)):
                is_taken = file.name in stored.leading or stored.parts(file.name)
                return Choice(
                    f"{file.name}@{marks['key'][:8]}" if is_taken else file.name, False, marks
                )
            if not answer:
                return matches
            # Equal files that were moved together each get a stored file of their own.
            best = [it for it in matches if matches[it] == next(iter(matches.values()))]
            name = next((it for it in best if self._owners.setdefault(it, file) == file), best[0])
            has_bytes = any(it.name == name for it in self._with_bytes(file))
            return Choice(name, has_bytes, marks, is_answer=True)

    def _if_readable(self, file: InputFile) -> InputFile | None:
        with contextlib.suppress(InvalidError):
            self.hashes(file)
            return file
        return None

    def _answer(self, file: InputFile) -> str | None:
        return self._answers.get(in_real_folder(file.path)) if self._answers else None

    def _with_bytes(self, file: InputFile) -> set[Sighting]:
        hashes, with_digest = self.hashes(file), self._stored.with_digest
        return with_digest(hashes.digest) | with_digest(hashes.named(file.path.name))

    def _repeated(self, file: InputFile) -> str | None:
        """The stored name of rule 1."""
        hashes, earlier = self.hashes(file), self._stored.from_path(self._source(file))
        if earlier or file.name not in self._stored.leading:
            return earlier.get(hashes.digest[:DIGITS])
        if (known := self._stored.leading[file.name][1]).key:
            return file.name if known.source == hashes.named(file.path.name) else None
        # With no digest, the rows are compared when the file is sent.
        return None if self._answer(file) == "new" else file.name

    def _matches(self, file: InputFile, alike: set[str]) -> dict[str, str]:
        """The stored names of rule 2, the likeliest first, each with what the file shares."""
        hashes, stored = self.hashes(file), self._stored
        # Equal files that one call brings are not compared with each other, whoever stores them.
        equal = {
            it.name
            for it in self._with_bytes(file)
            if it.sequence < self._first_new or (it.source, hashes.digest) not in self._listed
        }
        # The digests of 0.3.0 cover the base name, which may have changed.
        old = ((it, stored.leading[it][1]) for it in self._gone_by(file, "0.3.0"))
        equal |= {it for it, known in old if known.source == hashes.named(_base_name(it))}
        found = {
            "the bytes, but not the path,": {it for it in equal if self._fits(it, file)},
            "the rows": alike,
            "the path, but not the bytes,": {*stored.from_path(self._source(file)).values()},
            "the id": {file.name} & stored.leading.keys(),
            "the name": self._with_name(file),
        }

        def likeness(name: str) -> tuple[int, str]:
            steps = zip(name.split("/")[::-1], file.path.parts[::-1], strict=False)
            return -sum(one == other for one, other in steps), name

        matches: dict[str, str] = {}
        for what, names in found.items():
            matches |= {it: what for it in sorted(names, key=likeness) if it not in matches}
        return matches

    def _fits(self, name: str, file: InputFile) -> bool:
        """Partitions are a part of the rows, so equal bytes in two of them are other rows."""
        return are_compatible(self._partitions(name), file.partitions())

    def _gone_by(self, file: InputFile, link: str, value: Any = None) -> set[str]:
        return {it for it in self._gone.get((link, value), ()) if self._fits(it, file)}

    def _with_name(self, file: InputFile) -> set[str]:
        """The stored files with no path whose ids this one could have had, whatever their rows."""
        found = set().union(*(self._gone_by(file, "tail", it) for it in file.tails))
        # An earlier release may have read other rows from the same volume.
        return found if file.is_table else found | self._gone_by(file, "old name", file.path.name)

    def _find_with_rows(self, file: InputFile) -> set[str]:
        """The stored files that this may be, if it was saved anew or an earlier release sent it."""
        leading, found = self._stored.leading, set[str]()
        namesakes = self._gone_by(file, "stem", stem(file.path.name))
        namesakes.update(filter(leading.get, self._stored.from_path(self._source(file)).values()))
        old = self._gone_by(file, "old")
        if not (namesakes or old) or not (content := self._read(file)).count:
            return found
        ends = {content.count, *self._batch_sizes}
        for name in namesakes | old:
            start, known = leading[name]
            parts = self._stored.parts(name)
            own_ends = {start + known.ack.sent_rows, *map(sum, parts.items())}
            if (own_ends & ends or (parts and name in namesakes)) and content.has(start, known):
                found.add(name)
        return found


def _source(file: InputFile) -> str:
    """The hash of a file's real path. Links may give one file several sets of partitions."""
    place = [str(in_real_folder(file.path)), file.partitions()]
    return PATH_MARK + short_hash(json.dumps(place, sort_keys=True))[len(PATH_MARK) :]


def _base_name(name: str) -> str:
    return name.rpartition("/")[2]


def _links(name: str, known: Known, *, is_repeated: bool) -> list[tuple[str, Any]]:
    own = name.removesuffix(f"@{(known.key or '')[:8]}")
    links: list[tuple[str, Any]] = [("stem", stem(_base_name(own)))]
    if is_repeated:
        # With no digest, the file that has its id may yet prove to be another.
        return [] if known.key else links
    if not known.has_path:
        links.append(("tail", name.removeprefix("/")))
        links += [("0.3.0", None)] if known.key and known.ack.sent_rows else []
    if known.is_from_earlier_release:
        links += [("old", None), ("old name", _base_name(name))]
    return links


def _refusal(doubts: Mapping[Path, Mapping[str, str]]) -> ConflictError:
    firsts = [(path, *next(iter(it.items()))) for path, it in doubts.items()]
    lines = [f"{path} has {what} of the file that was sent as {it}." for path, it, what in firsts]
    more = [f"So have {len(lines) - MAX_NAMED} more files."] if len(lines) > MAX_NAMED else []
    path = str(firsts[0][0])
    advice = (
        f'Answer for each file, once: if_equal={{{path!r}: "same"}} if its rows are those that '
        'were sent, or "new" if all of them are to count. Or move it away. The error\'s `files` '
        "lists them, and `stratus run` has --if-equal FILE same|new."
    )
    if any(what == _WRITTEN_AGAIN for *_, what in firsts):
        advice += (
            ' A path and its bytes are "new" only once. To count them again, give the file another '
            'name, or an id as in `sim.observe(path, id="2026-05-01")`.'
        )
    refusal = ConflictError("\n".join([*lines[:MAX_NAMED], *more, advice]))
    refusal.files = tuple(doubts)
    return refusal
