"""A token that stays out of pickles, so that a saved Dataset gives nobody its owner's rights."""

import contextlib
import hashlib
import json
import os
from pathlib import Path
from typing import Any, Self

from stratus.errors import AccessError, Error
from stratus.folder import make_private, read_token, state_folder, write_json

#: The tokens that this process has been given, by their references.
_known: dict[str, str] = {}


class Credential:
    """A reference to a token: a hash that no node accepts, and the token's file, if it has one.

    Another process looks for the token in `$STRATUS_TOKEN`, in that file, and in the account's
    private state folder, where pickling leaves a token that came from no file.
    """

    def __init__(self, reference: str, file: Path | None) -> None:
        self._reference, self._file = reference, file

    @classmethod
    def of(cls, token: str | Path | None) -> Self:
        """The credential for a secret, or for the file that holds one."""
        secret = read_token(token) if isinstance(token, Path) else (token or "").strip()
        if not secret or not secret.isprintable():
            raise AccessError(
                "No usable token was given. Set $STRATUS_TOKEN, or pass `token=`. "
                "An administrator makes one with `stratus token create`."
            )
        reference = hashlib.sha256(f"reference {secret}".encode()).hexdigest()
        _known[reference] = secret
        return cls(reference, token.absolute() if isinstance(token, Path) else None)

    @property
    def secret(self) -> str:
        """The token itself."""
        if self._reference not in _known:
            for source in os.environ.get("STRATUS_TOKEN"), self._file, self._kept_secret():
                with contextlib.suppress(Error):
                    Credential.of(source)
        if self._reference not in _known:
            raise AccessError(
                "A pickle holds no token, and this process cannot find the one that it was made "
                "with. Set $STRATUS_TOKEN to that token, or first `stratus.connect` with it."
            )
        return _known[self._reference]

    def __reduce__(self) -> tuple[Any, ...]:
        if self._file is None and self._reference in _known and not self._kept_secret():
            # Without a home folder, the other process needs $STRATUS_TOKEN, and says so.
            with contextlib.suppress(OSError, Error):
                make_private(self._kept().parent)
                write_json(self._kept(), {"secret": self.secret})
        return Credential, (self._reference, self._file)

    def __deepcopy__(self, _: object) -> Self:
        return self

    def _kept(self) -> Path:
        return state_folder() / "tokens" / self._reference

    def _kept_secret(self) -> str | None:
        try:
            return json.loads(self._kept().read_text())["secret"]
        except OSError:
            return None


class Authorization(dict[str, str]):
    """The header with a token, for other libraries. It is pickled as its `Credential`."""

    def __init__(self, credential: Credential) -> None:
        # A pickled Dataset whose cells are loaded must open without the token.
        with contextlib.suppress(AccessError):
            self["Authorization"] = f"Bearer {credential.secret}"
        self._credential = credential

    def __reduce__(self) -> tuple[Any, ...]:
        return Authorization, (self._credential,)
