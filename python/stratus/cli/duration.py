"""Durations on the command line."""

import re
from typing import Any

import click

SECONDS = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}


class Duration(click.ParamType):
    """A number of seconds, written as `90s`, `5min` or `6h`."""

    name = "duration"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        found = re.fullmatch(r"(\d+\.?\d*)([a-z]*)", str(value))
        if not found or found[2] not in SECONDS or not float(found[1]):
            self.fail(f"{value} is not a duration such as 90s, 5min or 6h.", param, ctx)
        return float(found[1]) * SECONDS[found[2]]
