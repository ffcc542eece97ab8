"""Finds the files of observations in folders. Each file is taken, or is named as left out."""

import os
import re
import warnings
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from stratus.client.table_files import InputFile, are_compatible, in_real_folder, stem
from stratus.client.table_logs import check_outside_tables
from stratus.errors import InvalidError, SkippedFilesWarning

#: What writers of Parquet put beside their data. These files have no rows.
_MARKER = re.compile(r"_SUCCESS|_(common_)?metadata|\..*\.crc")
#: The endings of tables that are not read. To leave one out would lose its rows.
_OTHER_TABLE = re.compile(
    r"(?i)\.(xlsx?|ods|feather|arrow|orc|([ct]sv|parquet)\.(zip|xz|lzma|lz4|br|bz2|7z|z|tar(\.\w+)?))$"
)


def tables(source: Any, links: str) -> list[InputFile] | None:
    """The tables in a path, a folder or a list of those. `None` if `source` is no such thing."""
    paths = [source] if isinstance(source, str | os.PathLike) else source
    if not isinstance(paths, Sequence) or not all(isinstance(p, str | os.PathLike) for p in paths):
        return None
    listing = Listing(paths, links, only_tables=True)
    if listing.left_out:
        warnings.warn("\n".join(listing.left_out), SkippedFilesWarning, stacklevel=3)
    return listing.files


class Listing:
    """The given files, and those at any depth of the given folders, in the order of their paths.

    A given folder may be a link. Any other link may be a table of its own or a second name for one,
    so it is refused unless `links` is "follow". It is then a file or folder of its own name.
    """

    def __init__(
        self, given: Iterable[str | os.PathLike[str]], links: str, *, only_tables: bool
    ) -> None:
        if links not in ("refuse", "follow"):
            raise InvalidError(f'`links` is "refuse" or "follow", not {links!r}.')
        self._follows_links, self._only_tables = links == "follow", only_tables
        #: A sentence for each file or folder that is not taken.
        self.left_out: list[str] = []
        self._by_place: dict[Path, list[InputFile]] = {}
        self.files = [file for source in given for file in self._files(source)]
        check_outside_tables(file.path for file in self.files)
        _check_names(self.files)

    def _files(self, source: str | os.PathLike[str]) -> list[InputFile]:
        if not _is_folder(given := Path(source)):
            self._check_link(given)
            return [self._first_at(in_real_folder(given), InputFile.of(source))]
        taken, real = [], given.resolve()
        for inside in sorted(it.relative_to(given) for it in self._walk(given, {*real.parents})):
            if self._takes(file := InputFile.of(source, inside)):
                self._check_link(file.path)
                taken.append(self._first_at(real / inside, file))
        if not taken:
            kind = "Parquet or CSV files" if self._only_tables else "files"
            raise InvalidError("\n".join([f"There are no {kind} in {given}.", *self.left_out]))
        return taken

    def _takes(self, file: InputFile) -> bool:
        if file.is_table or not self._only_tables:
            return True
        if _OTHER_TABLE.search(file.name):
            raise InvalidError(
                f"{file.path} is a table in a format that is not read. Save it as Parquet or "
                "CSV, and move it away. Or list the files to take."
            )
        self._leave_out(file.path, "its name does not end in .parquet or .csv")
        return False

    def _first_at(self, place: Path, file: InputFile) -> InputFile:
        """A file that is reached through two of the given paths has one name, and counts once."""
        (found := self._by_place.setdefault(place, [])).append(file)
        return next(it for it in found if are_compatible(it.partitions(), file.partitions()))

    def _walk(self, folder: Path, above: set[Path]) -> Iterator[Path]:
        """`above` has the real paths of the folders that hold this one."""
        above = above | {folder.resolve()}
        for path in self._visible(folder):
            if _is_folder(path):
                self._check_link(path)
                if path.resolve() in above:
                    self._leave_out(path, "it is a link to a folder that holds it")
                else:
                    yield from self._walk(path, above)
            elif path.exists() and not (path.is_file() or path.is_dir()):
                self._leave_out(path, "it is not a regular file")
            else:
                # A broken link is refused by its name when it is read.
                yield path

    def _check_link(self, path: Path) -> None:
        if path.is_symlink() and not self._follows_links:
            raise InvalidError(
                f"{path} is a link to {os.path.realpath(path)}, so its rows may count under two "
                'names. List the files themselves. Or give links="follow", or --links follow, if '
                "each link is a table of its own."
            )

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


def _check_names(files: Iterable[InputFile]) -> None:
    first: dict[tuple[str, bool], InputFile] = {}
    for file in files:
        name = stem(file.name)
        if (other := first.setdefault((name, name == file.name), file)) is file:
            continue
        if other.name == file.name:
            raise InvalidError(
                f"{other.path} and {file.path} would both have the id {file.name!r}. Give a folder "
                "that holds both, or rename one."
            )
        raise InvalidError(
            f"{other.path} and {file.path} may be one table in two formats. If so, move one away, "
            "and keep any that has been sent. If not, rename one that has not been sent."
        )
