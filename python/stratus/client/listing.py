"""Finds the files of observations in folders. Each file is taken, or is named as left out."""

import os
import re
import warnings
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

from stratus.client.table_files import CSV_ENDING, PARQUET_ENDING, InputFile, absolute
from stratus.errors import InvalidError, SkippedFilesWarning

#: What writers of Parquet put beside their data. These files have no rows.
_MARKER = re.compile(r"_SUCCESS|_(common_)?metadata|\..*\.crc")
#: The endings of tables that are not read. To leave one out would lose its rows.
_OTHER_TABLE = re.compile(
    r"(?i)\.(xlsx?|ods|feather|arrow|orc|([ct]sv|parquet)\.(zip|xz|lzma|lz4|br|bz2|7z|z|tar(\.\w+)?))$"
)


def tables(source: Any) -> list[InputFile] | None:
    """The tables in a path, a folder or a list of those. `None` if `source` is no such thing."""
    paths = [source] if isinstance(source, str | os.PathLike) else source
    if not isinstance(paths, Sequence) or not all(isinstance(p, str | os.PathLike) for p in paths):
        return None
    listing = Listing(paths, only_tables=True)
    if listing.left_out:
        warnings.warn("\n".join(listing.left_out), SkippedFilesWarning, stacklevel=3)
    return listing.files


class Listing:
    """The given files, and those at any depth of the given folders, in the order of their paths."""

    def __init__(self, given: Iterable[str | os.PathLike[str]], *, only_tables: bool) -> None:
        self._only_tables = only_tables
        #: A sentence for each file or folder that is not taken.
        self.left_out: list[str] = []
        found = [file for source in given for file in self._files(source)]
        # A file that is reached through two of the given folders has one name, and so counts once.
        first: dict[Path, InputFile] = {}
        listed = {_in_real_folder(file.path) for file in found}
        found = [first.setdefault(_real_among(file.path, listed), file) for file in found]
        _check_names(found)
        claims: dict[str, InputFile] = {}
        self.files = [it if it.aliases else _with_aliases(it, claims) for it in found]

    def _files(self, source: str | os.PathLike[str]) -> list[InputFile]:
        if not _is_folder(folder := Path(source)):
            return [InputFile.of(source)]
        found = [InputFile.of(source, path.relative_to(folder)) for path in self._walk(folder)]
        converted = {PARQUET_ENDING.sub("", it.name) for it in found if it.is_table and not it.csv}
        originals = {CSV_ENDING.sub("", it.name): it for it in found if it.csv}
        stems = converted | originals.keys()
        taken = []
        for file in found:
            stem, is_other = _OTHER_TABLE.subn("", file.name)
            if self._only_tables and is_other and not file.is_table and stem not in stems:
                raise InvalidError(
                    f"{file.path} is a table in a format that is not read. Save it as Parquet or "
                    "CSV, move it away, or list the files to take."
                )
            if self._only_tables and not file.is_table:
                self._leave_out(file.path, "its name does not end in .parquet or .csv")
            elif file.csv and CSV_ENDING.sub("", file.name) in converted:
                self._leave_out(file.path, "the Parquet file of the same name is taken")
            elif file.is_table and not file.csv:
                taken.append(
                    replace(file, original=originals.get(PARQUET_ENDING.sub("", file.name)))
                )
            else:
                taken.append(file)
        if not taken:
            kind = "Parquet or CSV files" if self._only_tables else "files"
            raise InvalidError("\n".join([f"There are no {kind} in {folder}.", *self.left_out]))
        return taken

    def _walk(self, folder: Path) -> list[Path]:
        """Links are followed last, so that a file is taken under its own name if it can be."""
        plain, links, files = deque([folder]), deque[Path](), []
        seen = set(folder.resolve().parents)
        while plain or links:
            path = (plain or links).popleft()
            if (target := Path(os.path.realpath(path))) in seen:
                self._leave_out(path, f"it is another name for {target}")
            elif _is_folder(path):
                for entry in self._visible(path):
                    (links if entry.is_symlink() else plain).append(entry)
            elif path.exists() and not (path.is_file() or path.is_dir()):
                self._leave_out(path, "it is not a regular file")
            else:
                # A broken link is refused by its name when it is read.
                files.append(path)
            seen.add(target)
        return sorted(files)

    def _visible(self, folder: Path) -> Iterable[Path]:
        """A folder's entries, but for those that a writer hides until they are complete."""
        try:
            entries = sorted(folder.iterdir())
        except OSError as error:
            raise InvalidError(f"Cannot list {folder}: {error.strerror}.") from error
        for entry in entries:
            is_partition = entry.name[0] == "_" and "=" in entry.name and entry.is_dir()
            if entry.name[0] not in "._" or is_partition:
                yield entry
            elif not _MARKER.fullmatch(entry.name):
                self._leave_out(entry, f"its name begins with `{entry.name[0]}`")

    def _leave_out(self, path: Path, reason: str) -> None:
        self.left_out.append(f"{path} is left out: {reason}.")


def _is_folder(path: Path) -> bool:
    """Whether a path holds files of their own. A Zarr store is one radar volume."""
    return path.is_dir() and path.suffix != ".zarr"


def _in_real_folder(path: Path) -> Path:
    return Path(os.path.realpath(path.parent)) / path.name


def _real_among(path: Path, listed: set[Path]) -> Path:
    """A link to a file stands for that file, if that is listed too."""
    real = Path(os.path.realpath(path))
    return real if real in listed else _in_real_folder(path)


def _check_names(files: Iterable[InputFile]) -> None:
    first: dict[str, InputFile] = {}
    for file in files:
        if (other := first.setdefault(file.name, file)) is not file:
            raise InvalidError(
                f"{other.path} and {file.path} would both have the id {file.name!r}. Give a folder "
                "that holds both, or rename one."
            )


def _with_aliases(file: InputFile, claims: dict[str, InputFile]) -> InputFile:
    ways = absolute(file.path).parts, _in_real_folder(file.path).parts
    endings = {"/".join(parts[start:]): None for parts in ways for start in range(1, len(parts))}
    aliases = tuple(it for it in endings if it != file.name)
    original = file.original and _with_aliases(file.original, claims)
    return replace(file, aliases=aliases, claims=claims, original=original)
