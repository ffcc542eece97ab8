"""The one model that this process compiles, and what is learnt about it on the way."""

from dataclasses import dataclass, field
from typing import Any

from stratus.model.layout import Layout
from stratus.model.site import Site


@dataclass
class Unit:
    """A declaration, and the notes that lowering makes."""

    layout: Layout
    parameters: Any
    #: The files that hold the user's own code.
    files: set[str]
    #: The module holds only numbers for these, so it does not change when a line moves.
    sites: list[Site] = field(default_factory=list)
    assignments: dict[str, list[Site]] = field(default_factory=dict)
    #: How far the trigger's code can read, which decides the width of every halo.
    read: list[int] = field(default_factory=lambda: [0, 0, 0])

    def add_site(self, site: Site) -> int:
        self.sites.append(site)
        return len(self.sites) - 1

    def note_read(self, reach: list[int] | tuple[int, ...]) -> None:
        self.read = [max(pair) for pair in zip(self.read, reach, strict=True)]
