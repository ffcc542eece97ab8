"""What a power cut leaves of a tree of folders that Python writes: only what it has flushed.

SQLite flushes its files without Python, so their contents are taken as they are.
"""

import os
import shutil
import stat
from pathlib import Path

#: A folder's entries, a file's bytes, a link's target, or the path of a file that stays as it is.
Image = dict[str, "Image"] | bytes | str | Path


class FlushedTree:
    """Follows the flushes below a folder. All that is there at first counts as flushed."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._contents: dict[int, bytes] = {}
        self._names: dict[int, dict[str, tuple[os.stat_result, str | None]]] = {}
        for path in [root, *root.rglob("*")]:
            if not path.is_symlink():
                self.flush(path)

    def flush(self, path: Path) -> None:
        if _is_sqlite(path):
            return
        # The descriptor stays open, so that no other file gets this inode.
        found = os.fstat(os.open(path, os.O_PATH))
        if not stat.S_ISDIR(found.st_mode):
            self._contents[found.st_ino] = path.read_bytes()
            return
        self._names[found.st_ino] = names = {}
        for entry in path.iterdir():
            try:
                target = str(entry.readlink()) if entry.is_symlink() else None
                names[entry.name] = entry.lstat(), target
            except FileNotFoundError:
                continue

    def forget_contents(self, path: Path) -> None:
        """Has a file be one that its writer did not flush."""
        self._contents.pop(path.lstat().st_ino, None)

    def image(self) -> Image:
        return self._image(self._root, self._root.stat())

    def _image(self, path: Path, found: os.stat_result) -> Image:
        if not stat.S_ISDIR(found.st_mode):
            return path if _is_sqlite(path) else self._contents.get(found.st_ino, b"")
        names = self._names.get(found.st_ino, {}).items()
        return {name: target or self._image(path / name, it) for name, (it, target) in names}


def restore(root: Path, image: Image) -> None:
    """Replaces a tree by what the cut has left of it."""
    _write(left := root.with_name(f"{root.name}.left"), image)
    shutil.rmtree(root)
    left.rename(root)


def _write(path: Path, image: Image) -> None:
    match image:
        case dict():
            path.mkdir()
            for name, inner in image.items():
                _write(path / name, inner)
        case bytes():
            path.write_bytes(image)
        case str():
            path.symlink_to(image)
        case Path() if image.exists():
            shutil.copy(image, path)


def _is_sqlite(path: Path) -> bool:
    return ".sqlite" in path.name
