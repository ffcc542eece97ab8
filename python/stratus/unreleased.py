"""The switch for the archive, the restore from it, the rescue and `stratus cycle`.

They let a lab keep every commit, outlive its cluster and run forecasts on a schedule. They are off
because they can still lose data and publish a wrong analysis. Only their own tests set
`STRATUS_UNRELEASED=1`; see journal 1443.
"""

import os


def is_enabled() -> bool:
    """Whether the unreleased features can be reached."""
    return os.environ.get("STRATUS_UNRELEASED") == "1"
