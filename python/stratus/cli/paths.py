"""Paths that a command writes at its end, and that are checked before it does any work."""

from pathlib import Path
from typing import Any

import click

PICTURES = (".png", ".pdf", ".svg", ".jpg", ".jpeg")


class Picture(click.Path):
    """A file for matplotlib to write."""

    def __init__(self) -> None:
        super().__init__(dir_okay=False, writable=True, path_type=Path)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Path:
        super().convert(value, param, ctx)
        if (path := Path(value)).suffix.lower() not in PICTURES:
            self.fail(f"{path} must end in one of {', '.join(PICTURES)}.", param, ctx)
        if not path.parent.is_dir():
            self.fail(f"There is no folder {path.parent}.", param, ctx)
        return path
