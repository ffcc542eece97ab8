"""Completes a model and a grid from each other, and from the initial state's member files."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from stratus.client.definition import checked
from stratus.grid import Grid, heights_digest
from stratus.member_files import as_member_files

if TYPE_CHECKING:
    from stratus.model import Model


def completed(
    model: "Model", initial: Any, grid: Grid | None, existing: Mapping[str, Any] | None
) -> tuple["Model", Grid | None]:
    """The model with a field for any heights by column, and the grid if that is known by now."""
    if grid is None and existing is None and (files := as_member_files(initial)):
        grid = files.grid
    model = checked(model).on(grid if isinstance(grid, Grid) else None)
    if grid is None and existing and stored_heights(existing):
        files = as_member_files(initial)
        return model.with_heights(getattr(files and files.grid, "heights", None)), None
    return model, grid


def stored_heights(description: Mapping[str, Any]) -> str | None:
    """The hash of a simulation's field `height`, if its grid's heights are that field."""
    has_field = any(field["name"] == "height" for field in description["model"]["state"])
    return heights_digest(description["metadata"].get("coordinates", {})) if has_field else None


def check_place(source: Any, description: Mapping[str, Any]) -> None:
    """Raises if member files lie elsewhere than a simulation's grid, as a moved nest does."""
    placed = description["metadata"].get("coordinates", {})
    if "crs" not in placed or not (files := as_member_files(source)):
        return
    files.check_place(Grid.from_metadata(description["shape"], description["periodic"], placed))
