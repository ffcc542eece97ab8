"""Makes folders, and writes, copies and moves files, so that a power cut undoes none of it.

Each call flushes the data, then gives it its name, and then flushes the folders. A call that finds
its work done flushes all the same, since the call that did the work may have failed just then.
"""

import contextlib
import errno
import glob
import os
import secrets
import shutil
import stat
from collections.abc import Iterator, Sequence
from pathlib import Path

#: A name has at most 255 bytes. A draft's name begins with this many of them.
_DRAFT_STEM_BYTES = 200


def flush(path: str | os.PathLike[str]) -> None:
    """Makes a file's contents, or a folder's list of names, durable."""
    # Opening a named pipe would otherwise wait for its writer.
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        os.fsync(descriptor)
    except OSError as error:
        # Pipes have nothing to flush, and neither have the folders of some network file systems.
        if error.errno != errno.EINVAL or stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise
    finally:
        os.close(descriptor)


def flush_tree(path: Path) -> None:
    """Flushes a file, or a folder and all that is in it. It follows no link within a folder."""
    if not path.is_dir():
        return flush(path)
    for inner in path.iterdir():
        if not inner.is_symlink():
            flush_tree(inner)
    flush(path)


def flush_name(path: Path) -> None:
    """Flushes each folder on the way to `path` in which this account can have made a name."""
    for folder in (path.parent.resolve() / path.name).parents:
        if os.access(folder, os.R_OK | os.W_OK):
            flush(folder)
        if folder.is_mount():
            break


def make_folder(path: Path, mode: int = 0o777) -> Path:
    """Makes a folder and its parents, unless they exist, and returns it."""
    path.mkdir(mode, parents=True, exist_ok=True)
    flush_name(path)
    return path


@contextlib.contextmanager
def replacing(paths: Sequence[Path]) -> Iterator[list[Path]]:
    """Gives a path to write beside each of `paths`. They replace those if nothing is raised.

    Where a path is a link, the file that it leads to is replaced.
    """
    with _drafts([path.resolve() for path in paths]) as drafts:
        yield drafts


def discard_drafts(paths: Sequence[Path]) -> None:
    """Deletes what killed calls of `replacing` have left. No other may be writing these paths."""
    for path in paths:
        draft = _draft_of(path.resolve())
        for left in draft.parent.glob(f"{glob.escape(draft.stem)}.{'[0-9a-f]' * 8}"):
            _delete(left)


def write(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Makes or replaces a file in one step."""
    with replacing([path]) as (draft,):
        draft.touch(mode, exist_ok=False)
        draft.write_bytes(content)


def copy(source: Path, target: Path) -> None:
    """Copies a file or a folder, which appears whole. Links give way to what they lead to.

    A file replaces whatever file or link is at `target`. A folder needs a free path.
    """
    with _drafts([target]) as (draft,):
        if source.is_dir():
            shutil.copytree(source, draft)
        else:
            shutil.copy2(source, draft)


def move(source: Path, target: Path) -> None:
    """Moves a file or a folder, also to another disk. An interruption may leave both."""
    flush_tree(source)
    try:
        source.replace(target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        copy(source, target)
        return remove(source)
    for folder in dict.fromkeys([target.parent, source.parent]):
        flush(folder)


def symlink(path: Path, target: Path) -> None:
    """Makes or replaces a symbolic link in one step."""
    with _drafts([path]) as (draft,):
        draft.symlink_to(target)


def remove(path: Path) -> None:
    """Deletes a file, a link or a folder, if there is one."""
    _delete(path)
    flush(path.parent)


@contextlib.contextmanager
def _drafts(targets: Sequence[Path]) -> Iterator[list[Path]]:
    drafts = [_draft_of(target) for target in targets]
    try:
        yield drafts
        for draft in drafts:
            if not draft.is_symlink():
                flush_tree(draft)
        for draft, target in zip(drafts, targets, strict=True):
            draft.replace(target)
        for folder in {target.parent for target in targets}:
            flush(folder)
    finally:
        for draft in drafts:
            _delete(draft)


def _draft_of(path: Path) -> Path:
    stem = os.fsencode(path.name)[:_DRAFT_STEM_BYTES].decode(errors="ignore")
    return path.with_name(f".{stem}.{secrets.token_hex(4)}")


def _delete(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)
