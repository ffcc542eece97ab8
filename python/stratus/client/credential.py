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
    private state folder. There pickling leaves a token that came from no file, encrypted with a
    key that only the pickle has. So neither the file nor the pickle gives the token alone.
    """

    def __init__(self, reference: str, file: Path | None, key: bytes = b"") -> None:
        self._reference, self._file, self._key = reference, file, key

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
        if isinstance(token, Path):
            return cls(reference, token.absolute())
        # All processes derive the same key, so a token has one file, and a key has one message.
        return cls(reference, None, hashlib.sha256(f"key {secret}".encode()).digest())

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
        if self._key and self._reference in _known and self._kept_secret() != self.secret:
            # Without a home folder, the other process needs $STRATUS_TOKEN, and says so.
            with contextlib.suppress(OSError, Error):
                make_private(self._kept().parent)
                write_json(self._kept(), {"encrypted": self._cipher(self.secret.encode()).hex()})
        return Credential, (self._reference, self._file, self._key)

    def __deepcopy__(self, _: object) -> Self:
        return self

    def _kept(self) -> Path:
        return state_folder() / "tokens" / self._reference

    def _kept_secret(self) -> str | None:
        try:
            encrypted = bytes.fromhex(json.loads(self._kept().read_text())["encrypted"])
            return self._cipher(encrypted).decode()
        except (OSError, KeyError, ValueError):
            return None

    def _cipher(self, text: bytes) -> bytes:
        """Encrypts or decrypts, with SHAKE256 as a stream cipher. The reference detects damage."""
        stream = hashlib.shake_256(self._key).digest(len(text))
        return bytes(a ^ b for a, b in zip(text, stream, strict=True))


class Authorization(dict[str, str]):
    """The header with a token, for other libraries. It is pickled as its `Credential`."""

    def __init__(self, credential: Credential) -> None:
        # A pickled Dataset whose cells are loaded must open without the token.
        with contextlib.suppress(AccessError):
            self["Authorization"] = f"Bearer {credential.secret}"
        self._credential = credential

    def __reduce__(self) -> tuple[Any, ...]:
        return Authorization, (self._credential,)
