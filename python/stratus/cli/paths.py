"""Output paths. A command checks them before it starts, although it writes them at the end."""

import os
from pathlib import Path
from typing import Any

import click

from stratus.errors import InvalidError

PICTURES = (".png", ".pdf", ".svg", ".jpg", ".jpeg")


class _Output(click.ParamType):
    name = "path"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Path:
        path = Path(value)
        if complaint := self.complaint(path):
            self.fail(complaint, param, ctx)
        if not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
            self.fail(f"{path.parent} is not a folder that you can write in.", param, ctx)
        return path

    def complaint(self, path: Path) -> str | None:
        raise NotImplementedError


class Picture(_Output):
    """A file for matplotlib to write."""

    def complaint(self, path: Path) -> str | None:
        if path.suffix.lower() not in PICTURES:
            return f"{path} must end in one of {', '.join(PICTURES)}."
        return None


class Products(_Output):
    """A NetCDF file or a Zarr folder."""

    def complaint(self, path: Path) -> str | None:
        from stratus.products.files import check_path

        try:
            check_path(path)
        except InvalidError as error:
            return str(error)
        return None


class Export(_Output):
    """A Zarr folder, which may replace an earlier export."""

    def complaint(self, path: Path) -> str | None:
        from stratus.client.exports import obstacle

        return obstacle(path)
