"""The cluster folder: a cluster's identity, its administrator's token, and where its nodes are."""

import contextlib
import errno
import fcntl
import json
import os
import stat
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from stratus import binary, durable
from stratus.errors import InvalidError, LaunchError

StrPath = str | os.PathLike[str]


class ClusterFolder:
    """`ca.pem`, `ca.key` and `token` from `stratus-node init`, and `nodes.json` from a launcher."""

    def __init__(self, path: StrPath) -> None:
        if "://" in os.fspath(path):
            raise InvalidError(f"{path} is a URL, and this needs a cluster folder.")
        self.path = Path(path).expanduser().resolve()
        self.ca = self.path / "ca.pem"
        self.token_file = self.path / "token"
        self._nodes = self.path / "nodes.json"

    def init(self, domains: Iterable[str] = ()) -> None:
        """Creates the certificate, the key and the token, if they do not exist.

        A new certificate vouches for IP addresses, and for host names only in `domains`.
        """
        try:
            durable.make_folder(self.path, 0o700)
        except OSError as error:
            raise LaunchError(f"Cannot make the folder {self.path}: {error.strerror}.") from error
        with self.locked():
            _run_node("init", self.path, *(f"--domain={domain}" for domain in domains))

    def token(self) -> str:
        """The administrator's token."""
        return read_token(self.token_file)

    def identity(self) -> str:
        """Tells this folder from its copies, which have the same secrets."""
        found = self.path.stat()
        return f"{found.st_dev}:{found.st_ino}"

    def read(self) -> dict[str, Any]:
        """The contents of `nodes.json`. Each of its `nodes` has at least a `url`."""
        return read_json(self._nodes, {"nodes": []})

    def write(self, record: dict[str, Any]) -> None:
        """Replaces `nodes.json` atomically and durably."""
        write_json(self._nodes, record)

    @contextlib.contextmanager
    def locked(self, lock: str = "nodes.lock") -> Iterator[None]:
        """Keeps other processes from changing the folder, where the file system has locks."""
        # NFS locks only a file that is open for writing.
        with open(self.path / lock, "a", opener=open_private) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX)
            except OSError as error:
                if error.errno not in (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP):
                    raise
            try:
                yield
            finally:
                # Unlock explicitly: a forked child may hold a copy of the descriptor.
                with contextlib.suppress(OSError):
                    fcntl.flock(file, fcntl.LOCK_UN)

    def urls(self) -> list[str]:
        """The HTTP addresses of the recorded nodes."""
        return [node["url"] for node in self.read()["nodes"]]

    def member_urls(self) -> list[str]:
        """The HTTP addresses of the members that this folder's nodes last knew of.

        There are none for a launcher, which records its nodes itself, and whose earlier machines
        may be someone else's by now.
        """
        if self.read().keys() != {"nodes"}:
            return []
        # A node writes the first list while it votes, and otherwise the second.
        lists = (self.path / "members" / it for it in ("list.json", "voters.json"))
        try:
            newest = max(filter(Path.exists, lists), key=lambda it: it.stat().st_mtime)
            return [it["url"] for it in json.loads(newest.read_text())]
        except (OSError, ValueError, LookupError, TypeError):
            return []


def state_folder() -> Path:
    """Where this account's clients and nodes leave things for its other processes."""
    home = os.path.expanduser("~/.local/state")  # noqa: PTH111  (`Path` raises without a home.)
    return Path(os.environ.get("XDG_STATE_HOME") or home, "stratus")


def permit_founding(node_dir: Path) -> None:
    """Runs `stratus-node found` for a launcher. A folder that has a cluster founds no other."""
    _run_node("found", "--if-new", node_dir)


def _run_node(*words: StrPath) -> None:
    done = subprocess.run([binary.path(), *words], capture_output=True, text=True)
    if done.returncode:
        raise LaunchError(done.stderr.strip())


def permit_founding_anew(node_dir: Path) -> None:
    """Lets a founder that restarts before its cluster has a second voter make a new cluster."""
    if (node_dir / "raft.redb").exists():
        permit_founding(node_dir)


def local_path(where: StrPath) -> Path:
    """The path that xarray opens for this name, which may begin with `~` or `file://`."""
    path = Path(os.fspath(where).removeprefix("file://"))
    with contextlib.suppress(RuntimeError):  # There is no such user.
        return path.expanduser()
    return path


def read_json(path: Path, default: dict[str, Any]) -> dict[str, Any]:
    """A file's contents, or `default` if there is no such file."""
    try:
        return json.loads(path.read_text())
    except (FileNotFoundError, NotADirectoryError):
        return default
    except (OSError, ValueError) as error:
        raise InvalidError(f"Cannot read {path}: {error}") from error


def write_json(path: Path, record: dict[str, Any]) -> None:
    """Replaces a file atomically and durably."""
    durable.write(path, json.dumps(record, indent=1).encode(), 0o600)


def read_token(path: Path) -> str:
    """The token in a file."""
    try:
        return path.read_text().strip()
    except OSError as error:
        raise InvalidError(f"Cannot read a token from {path}: {error.strerror}.") from error


def open_private(path: str, flags: int) -> int:
    """An `opener` for a file that only this account may read, even if others could before."""
    descriptor = os.open(path, flags, 0o600)
    if stat.S_ISREG((found := os.fstat(descriptor)).st_mode) and found.st_mode & 0o077:
        with contextlib.suppress(PermissionError):
            os.fchmod(descriptor, 0o600)
    return descriptor


def make_private(folder: Path) -> None:
    """Makes a folder that only this account may enter, or makes an existing one so."""
    durable.make_folder(folder, 0o700)
    if os.geteuid() not in (0, (found := folder.stat()).st_uid):
        raise LaunchError(f"{folder} belongs to another account. Choose another place.")
    if found.st_mode & 0o077:
        folder.chmod(0o700)
