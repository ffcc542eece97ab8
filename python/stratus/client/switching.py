"""Replaces a folder's files in one step, where two folders cannot be exchanged, as on NFS.

A hidden *stage* in the folder holds the new files, hard links to the old ones, and a symbolic link
`current` that points to the old. Each file is replaced by a symbolic link through `current`, which
changes nothing for a reader. One rename then points `current` to the new files. Last, the stage is
*settled*: each link is replaced by its file. Whenever this is killed, the folder and any copy of it
show all the old files or all the new, and the next export settles the stage.

Locks may not span machines. So every change is a rename from or to a work folder in the stage, and
whoever settles a stage first deletes the other work folders, which stops their owners.
"""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from stratus.durable import flush
from stratus.errors import ConflictError

_STAGE = ".stratus-stage-"
_UNSUPPORTED = (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS)
#: What a step fails with when another process changes the same folder.
_OVERTAKEN = (errno.ENOENT, errno.ENOTEMPTY, errno.EEXIST, errno.ESTALE)


def files(folder: Path) -> set[str]:
    """The files that a reader finds in a folder, by their relative paths."""
    return {name for name in _entries(folder) if (folder / name).exists()}


def switch(new: Path, path: Path) -> bool:
    """Moves the files of `new` into `path`. Returns false if another process is at work there."""
    with _stage(new.parent, path) as (stage, work):
        if not settle_abandoned(path, but=stage):
            return False
        old_names, new_names = files(path), files(new)
        _check_layouts(path, old_names | new_names)
        for name in old_names:
            _duplicate(path / name, _with_parents(stage / "old", name))
        new.rename(stage / "new")
        _flush_folders(stage, [f"old/{name}" for name in old_names])
        flush(path)
        for name in sorted(old_names | new_names):
            up = "../" * name.count("/")
            _link(f"{up}{stage.name}/current/{name}", _with_parents(path, name), work)
        _flush_folders(path, old_names | new_names)
        _link("new", stage / "current", work)
    return True


def settle_abandoned(path: Path, but: Path | None = None) -> bool:
    """Settles the stages that killed processes left. Returns false if another is in use."""
    return all(_settle_if_abandoned(stage) for stage in set(path.glob(f"{_STAGE}*")) - {but})


def _settle_if_abandoned(stage: Path) -> bool:
    try:
        with (stage / "lock").open("a") as lock:
            if not _take(lock.fileno()):
                return False
            _settle(stage)
    except OSError as error:
        if error.errno not in _OVERTAKEN:
            raise
        # Another process took over, and links may still lead into the stage.
        return False
    shutil.rmtree(stage, ignore_errors=True)
    return True


@contextlib.contextmanager
def _stage(draft: Path, path: Path) -> Iterator[tuple[Path, Path]]:
    """A locked stage in `path`, with its work folder. It is settled at the end."""
    made = draft / f"{_STAGE}{secrets.token_hex(8)}"
    (made / "work").mkdir(parents=True)
    stage = path / made.name
    try:
        (made / "current").symlink_to("old")
    except OSError as error:
        if error.errno not in _UNSUPPORTED:
            raise
        raise ConflictError(
            f"The file system of {path} can neither exchange folders nor make links, so an "
            "overwrite that fails could lose both exports. Export to a new path."
        ) from error
    is_settled = False
    try:
        with (made / "lock").open("a") as lock:
            _take(lock.fileno())
            made.rename(stage)
            try:
                yield stage, stage / "work"
            finally:
                _settle(stage)
                is_settled = True
    except OSError as error:
        if error.errno not in _OVERTAKEN:
            raise
        raise ConflictError(f"Another export changed {path} meanwhile. Try again.") from error
    finally:
        if is_settled:
            shutil.rmtree(stage, ignore_errors=True)


def _take(descriptor: int) -> bool:
    """Locks a file, unless another process has. A file system may have no locks."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return error.errno not in (errno.EAGAIN, errno.EACCES)
    return True


def _settle(stage: Path) -> None:
    """Replaces each link into a stage by its file, or removes it if it has none."""
    path, work = stage.parent, Path(tempfile.mkdtemp(prefix="work-", dir=stage))
    for other in set(stage.glob("work*")) - {work}:
        shutil.rmtree(other)
    flush(stage)
    names = [name for name in _entries(path) if _leads_into(stage, path / name)]
    for name in names:
        try:
            (path / name).stat()
        except FileNotFoundError:
            (path / name).rename(work / "unused")
        else:
            _duplicate(path / name, work / "file")
            (work / "file").rename(path / name)
    _flush_folders(path, names)
    for folder in sorted(_folders(path, names) - {path}, reverse=True):
        with contextlib.suppress(OSError):
            folder.rmdir()


def _leads_into(stage: Path, link: Path) -> bool:
    try:
        return stage.name in link.readlink().parts
    except OSError as error:
        # It is a plain file, or another process has just removed a link of its own.
        if error.errno in (errno.EINVAL, errno.ENOENT):
            return False
        raise


def _entries(folder: Path) -> Iterator[str]:
    """Files and links, but not stages, or what NFS keeps of a deleted file while it is open."""
    for parent, folders, names in os.walk(folder):
        links = [name for name in folders if Path(parent, name).is_symlink()]
        folders[:] = [name for name in folders if not name.startswith(_STAGE)]
        for name in names + links:
            if not name.startswith(".nfs"):
                yield Path(parent, name).relative_to(folder).as_posix()


def _check_layouts(path: Path, names: set[str]) -> None:
    if not _folders(path, names).isdisjoint(path / name for name in names):
        raise ConflictError(
            f"{path} holds an export with other dimensions, which this file system cannot replace "
            "in one step. Export to a new path, or delete that export first."
        )


def _link(target: str, link: Path, work: Path) -> None:
    (work / "link").symlink_to(target)
    (work / "link").rename(link)


def _duplicate(file: Path, copy: Path) -> None:
    """Makes a hard link to a file, or else a durable copy."""
    try:
        copy.hardlink_to(file.resolve())
    except OSError as error:
        if error.errno not in (*_UNSUPPORTED, errno.EXDEV):
            raise
        shutil.copy2(file, copy)
        flush(copy)


def _with_parents(root: Path, name: str) -> Path:
    """The path of `name`, whose folders now exist. It fails if the parent of `root` is gone."""
    for folder in sorted(_folders(root, [name])):
        folder.mkdir(exist_ok=True)
    return root / name


def _folders(root: Path, names: Iterable[str]) -> set[Path]:
    return {root / parent for name in names for parent in Path(name).parents}


def _flush_folders(root: Path, names: Iterable[str]) -> None:
    for folder in _folders(root, names):
        flush(folder)
