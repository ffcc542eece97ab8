"""Progress bars, in terminals and notebooks but not in logs."""

import sys
import warnings
from typing import Any

#: Work that ends sooner than this shows no bar.
DELAY_S = 0.5


def bar(show: bool | None, description: str, total: int | None, unit: str, **options: Any) -> Any:
    """A tqdm bar. If `show` is `None`, it appears only for long work in a terminal or notebook."""
    watched = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
    with warnings.catch_warnings():
        # Without ipywidgets a notebook gets the text bar, which needs no warning.
        warnings.simplefilter("ignore")
        from tqdm.auto import tqdm

    return tqdm(
        desc=description,
        total=total,
        unit=unit,
        disable=not (watched if show is None else show),
        delay=0 if show else DELAY_S,
        dynamic_ncols=True,
        **options,
    )
