"""The cluster folder: a cluster's identity, its administrator's token, and where its nodes are."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from stratus import binary
from stratus.errors import InvalidError, LaunchError

StrPath = str | os.PathLike[str]


class ClusterFolder:
    """`ca.pem`, `ca.key` and `token` from `stratus-node init`, and `nodes.json` from a launcher."""

    def __init__(self, path: StrPath) -> None:
        if "://" in os.fspath(path):
            raise InvalidError(f"{path} is a URL, and this needs a cluster folder.")
        self.path = Path(path).expanduser().resolve()
        self.ca = self.path / "ca.pem"
        self._nodes = self.path / "nodes.json"

    def init(self) -> None:
        """Creates the certificate, the key and the token, if they do not exist."""
        made = subprocess.run([binary.path(), "init", self.path], capture_output=True, text=True)
        if made.returncode:
            raise LaunchError(made.stderr.strip())

    def token(self) -> str:
        """The administrator's token."""
        return read_token(self.path / "token")

    def read(self) -> dict[str, Any]:
        """The contents of `nodes.json`. Each of its `nodes` has at least a `url`."""
        try:
            return json.loads(self._nodes.read_text())
        except (FileNotFoundError, NotADirectoryError):
            return {"nodes": []}
        except (OSError, ValueError) as error:
            raise InvalidError(f"Cannot read {self._nodes}: {error}") from error

    def write(self, record: dict[str, Any]) -> None:
        """Replaces `nodes.json` atomically and durably."""
        draft = self._nodes.with_suffix(f".{os.getpid()}.new")
        with draft.open("w") as file:
            json.dump(record, file, indent=1)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._nodes)
        folder = os.open(self.path, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def urls(self) -> list[str]:
        """The HTTP addresses of the recorded nodes."""
        return [node["url"] for node in self.read()["nodes"]]


def read_token(path: Path) -> str:
    """The token in a file."""
    try:
        return path.read_text().strip()
    except OSError as error:
        raise InvalidError(f"Cannot read a token from {path}: {error.strerror}.") from error
