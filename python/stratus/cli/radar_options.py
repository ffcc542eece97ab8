"""The options that say how radar volumes are read."""

import functools
from collections.abc import Callable
from typing import Any

import click


def _code(text: str) -> float | None:
    return None if text.lower() == "none" else float(text)


_OPTIONS = [
    click.option("--radar-no-unfold", is_flag=True, help="Take velocities as they are."),
    click.option(
        "--radar-max-wind",
        type=click.FloatRange(0, min_open=True),
        metavar="M/S",
        help="A speed that no wind exceeds, which can settle the folds of a lone echo.",
    ),
    click.option(
        "--radar-ambiguous",
        type=click.Choice(["raise", "drop"]),
        default="raise",
        show_default=True,
        help="For a volume in which most velocities cannot be unfolded.",
    ),
    click.option(
        "--radar-undetect",
        type=(str, _code),
        multiple=True,
        metavar="QUANTITY NUMBER",
        help="The code for no echo that a converter to ODIM has lost, or None.",
    ),
]


def radar_options(command: Callable[..., None]) -> Callable[..., None]:
    """Adds the options `--radar-...`. The command gets `radar`, a dict for `radar.read`."""

    @functools.wraps(command)
    def gathered(
        radar_no_unfold: bool,
        radar_max_wind: float | None,
        radar_ambiguous: str,
        radar_undetect: Any,
        **given: Any,
    ) -> None:
        radar = {
            "unfold": not radar_no_unfold,
            "max_wind": radar_max_wind,
            "ambiguous": radar_ambiguous,
        }
        command(**given, radar=radar | {"undetect": dict(radar_undetect)})

    for option in reversed(_OPTIONS):
        option(gathered)
    return gathered
