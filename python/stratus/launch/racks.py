"""Reads a file that says which rack each machine stands in."""

from pathlib import Path

from stratus.errors import InvalidError
from stratus.folder import StrPath


def read_racks(path: StrPath) -> dict[str, str]:
    """Each machine's rack, from lines of the form `MACHINE RACK`. `#` begins a comment."""
    try:
        text = Path(path).expanduser().read_text(encoding="utf-8-sig")
    except (OSError, UnicodeError) as error:
        raise InvalidError(f"Cannot read the racks in {path}: {error}") from error
    racks: dict[str, str] = {}
    for number, line in enumerate(text.splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [machine, rack]:
                if racks.setdefault(machine, rack) != rack:
                    raise InvalidError(
                        f"Line {number} of {path} puts {machine} in {rack}, and an earlier line "
                        f"puts it in {racks[machine]}. Remove one of them."
                    )
            case _:
                raise InvalidError(
                    f"Line {number} of {path} is {line!r}. Write a machine's name, a space, and "
                    "its rack's name."
                )
    return racks
