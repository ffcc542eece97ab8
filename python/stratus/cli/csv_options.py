"""The options that say how CSV files are read."""

import functools
from collections.abc import Callable
from typing import Any

import click

_PAIRS: dict[str, Any] = {"type": (str, str), "multiple": True, "callback": lambda *it: dict(it[2])}
#: The arguments of `stratus.Csv`.
_OPTIONS: dict[str, dict[str, Any]] = {
    "separator": {
        "metavar": "MARK",
        "help": "[default: the header's comma, semicolon, tab or bar]",
    },
    "decimal": {"metavar": "MARK", "default": ".", "help": "The decimal mark."},
    "encoding": {"metavar": "NAME", "default": "utf-8"},
    "columns": _PAIRS | {"metavar": "NAME HEADER", "help": "A column with another name."},
    "times": _PAIRS | {"metavar": "NAME FORM", "help": "Such as '%d/%m/%Y %H:%M', or seconds."},
    "timezone": {"metavar": "ZONE", "help": "Of dates that have none.  [default: UTC]"},
    "missing": {
        "metavar": "CODE",
        "multiple": True,
        "callback": lambda *it: it[2] or None,
        "help": "What stands for a missing value.",
    },
    "skip_after_header": {"type": click.IntRange(0), "metavar": "ROWS", "default": 0},
    "notes": {"type": click.Choice(["skip", "keep"]), "help": "For comments and rows of totals."},
}


def csv_options(command: Callable[..., None]) -> Callable[..., None]:
    """Adds the options `--csv-...`. The command gets them as one dict, `csv`."""

    @functools.wraps(command)
    def gathered(**given: Any) -> None:
        csv = {name: given.pop(f"csv_{name}") for name in _OPTIONS}
        command(**given, csv=csv)

    for name, settings in reversed(_OPTIONS.items()):
        click.option(f"--csv-{name.replace('_', '-')}", show_default=True, **settings)(gathered)
    return gathered
