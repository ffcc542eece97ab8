"""Replaces files only once their new contents are all written."""

import contextlib
import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path


@contextlib.contextmanager
def replacing(paths: Sequence[Path]) -> Iterator[list[Path]]:
    """Gives a path to write beside each of `paths`. They replace those if nothing is raised."""
    targets, token = [path.resolve() for path in paths], secrets.token_hex(4)
    drafts = [target.with_name(f".{target.name}.{token}") for target in targets]
    try:
        yield drafts
        for draft, target in zip(drafts, targets, strict=True):
            draft.replace(target)
    finally:
        for draft in drafts:
            draft.unlink(missing_ok=True)
