"""The exceptions with which the compiler stops, or abandons a path or an attempt."""

from stratus.model.site import Site

TOO_LARGE = "its code and tables take over 8 MiB. Keep large arrays in the state."


class UserCodeError(Exception):
    """The model cannot be compiled. The message continues "The model does not compile: "."""

    #: The user's line. The interpreter fills it in.
    site: Site | None = None


class Unreachable(Exception):
    """The current path has ended: it has jumped elsewhere, or it always fails at run time."""


class Retry(Exception):
    """An assumption was wrong, and has been corrected in the hints. All code that was generated
    since the clock read `since` must be generated again."""

    def __init__(self, since: int) -> None:
        self.since = since
