"""Runs a model as plain Python."""

from typing import Any


def nearby(obs: Any) -> list[Any]:
    """The cells of the grid within the model's reach of an observation's nearest cell."""
    return obs._nearby()
