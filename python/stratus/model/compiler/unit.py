"""The one model that this process compiles, and what is learnt about it on the way."""

from dataclasses import dataclass, field
from typing import Any

from stratus.model.layout import Layout
from stratus.model.site import Site

#: A global that only the user's own functions have.
USERS_MARK = "__stratus_model__"


def is_users(func_ir: Any) -> bool:
    """Whether Numba's IR is of the user's code, and not of a library function that it calls."""
    return USERS_MARK in func_ir.func_id.func.__globals__


@dataclass
class Unit:
    """A declaration, and the notes that lowering makes."""

    layout: Layout
    parameters: Any
    #: The module holds only numbers for these, so it does not change when a line moves.
    sites: list[Site] = field(default_factory=list)
    assignments: dict[str, list[Site]] = field(default_factory=dict)
    #: How far the trigger's code can read, which decides the width of every halo.
    read: list[int] = field(default_factory=lambda: [0, 0, 0])
    #: How to make a file's line faster.
    advice: dict[tuple[str, int], str] = field(default_factory=dict)

    def add_site(self, site: Site) -> int:
        self.sites.append(site)
        return len(self.sites) - 1

    def note_read(self, reach: list[int] | tuple[int, ...]) -> None:
        self.read = [max(pair) for pair in zip(self.read, reach, strict=True)]
