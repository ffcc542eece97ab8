"""What an operator chooses, and the rules of the schedule that follow from it."""

import datetime
import math
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from stratus.csv_options import Csv
from stratus.errors import InvalidError
from stratus.products.files import check_path
from stratus.service.faults import BadFileError

#: How many digits each code of `name_time` stands for.
_DIGITS = {"%Y": 4, "%y": 2, "%m": 2, "%d": 2, "%j": 3, "%H": 2, "%M": 2, "%S": 2}
#: By default a file may arrive this many periods after its date, and in any case this long.
LATE_PERIODS, MIN_LATENESS_S = 5, 600
#: By default a file that has had to wait may be this much older than the analysis before its own.
MAX_WAIT_S = 86_400
#: An input expires within this many iterations of the end of its retention.
ANCHOR_INTERVAL = 50
#: A longer retention is taken to be one that will be shortened when the disks fill.
MAX_PLANNED_RETENTION = 200


@dataclass(frozen=True)
class Settings:
    """The options of `stratus cycle`. Dates count seconds from 1970, in UTC."""

    name: str
    folder: Path
    #: Analyses have the dates that are multiples of this.
    period_s: int
    iterations: int
    #: How long after its cut-off a cycle should be committed.
    deadline_s: float
    #: How long after its date a cycle stops taking files.
    cut_off_s: float = 0.0
    #: How long a file must stay unchanged before it is read.
    settle_s: float = 2.0
    #: Whether a file gets its name only when it is whole.
    is_renamed: bool = False
    name_time: str | None = None
    max_age_s: float | None = None
    backlog: Literal["merge", "each"] = "merge"
    invalid: Literal["raise", "drop"] = "raise"
    csv: dict[str, Any] = field(default_factory=dict)
    #: The options of `radar.read`.
    radar: dict[str, Any] = field(default_factory=dict)
    export: Path | None = None
    #: The products of each analysis by name, their folder, and the ending of their files.
    products: dict[str, Any] = field(default_factory=dict)
    products_to: Path | None = None
    products_ending: str = ".nc"
    notify: str | None = None
    forecast: str | None = None
    #: The first guess as a file for each member, if the forecast works on such files.
    members: tuple[Path, ...] | None = None
    #: The model file's mesh, if it has one. Member files may lack its centres and edges.
    mesh: Any = None
    #: Whether the simulation may be from before a restore that the journal has seen.
    accepts_older: bool = False
    #: The service ends after this iteration.
    until: float = math.inf

    def __post_init__(self) -> None:
        codes = re.findall("%.?", self.name_time or "%Y")
        if {*codes} - _DIGITS.keys() or {*codes}.isdisjoint({"%Y", "%y"}):
            raise InvalidError(f"--name-time needs the year, and may use {' '.join(_DIGITS)}.")
        if len(codes) > len({*codes}):
            raise InvalidError("--name-time is the form of one date, so it has each code once.")
        Csv(self.folder, **self.csv)
        if self.products:
            check_path(Path(f"products{self.products_ending}"))

    @property
    def records(self) -> Path:
        """The folder of the service's own files."""
        return self.folder / ".stratus"

    def last_due(self, now_s: float) -> int:
        """The latest date whose cut-off has passed."""
        return int((now_s - self.cut_off_s) // self.period_s) * self.period_s

    def date_after(self, date_s: int) -> int:
        """The first date of an analysis that is later than `date_s`."""
        return (date_s // self.period_s + 1) * self.period_s

    def allowed_age_s(self, gap_s: float, lateness_s: float) -> float:
        """How much older a file may be than an analysis that is `gap_s` after the last.

        The file has arrived `lateness_s` after its own date.
        """
        most_s = max(MAX_WAIT_S, self.period_s)
        late_s = min(max(LATE_PERIODS * self.period_s, MIN_LATENESS_S), most_s)
        allowed_s = late_s if lateness_s > late_s else most_s
        return self.max_age_s or max(gap_s, self.period_s) + allowed_s

    def room_until(self, until: int, retention: int | None) -> int:
        """How far the simulation must be able to run, for a cycle's inputs to expire."""
        if retention is None or retention > MAX_PLANNED_RETENTION:
            return until
        return until + retention + ANCHOR_INTERVAL

    def date_in_name(self, name: str) -> float:
        """The date that `name_time` finds in a file's name."""
        form = self.name_time or ""
        parts = re.split("(%.)", form)
        pattern = "".join(
            rf"\d{{{_DIGITS[it]}}}" if it in _DIGITS else re.escape(it) for it in parts
        )
        found = re.search(pattern, name)
        try:
            date = datetime.datetime.strptime(found[0] if found else "", form)
        except ValueError:
            raise BadFileError(f"Its name has no date of the form {form}.") from None
        return date.replace(tzinfo=datetime.UTC).timestamp()
