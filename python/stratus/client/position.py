"""How far a handle's own calls have got in its simulation's history.

A script that runs again and a new job can make the same calls, and need different answers. So
nothing here tells them apart. A position depends only on the handle's calls and their results,
which are the same in every run of a script. A call that could mean two things is refused.
"""

from typing import Any

from stratus.client.history import Ack
from stratus.client.waiting import committed
from stratus.locks import ProcessLock
from stratus.stop import Below

_NOTING = ProcessLock()


class Position:
    """The position of a handle that found its simulation with this description.

    Args:
        is_at_start: Whether the handle is from a call that defines the simulation. It then begins
            at the first commit, and otherwise at the newest.
    """

    def __init__(self, found: dict[str, Any], *, is_at_start: bool) -> None:
        self._found, self.is_at_start = found, is_at_start
        #: The latest commit that the handle has run to, or that precedes its unbooked input.
        self.commit: int = found["first"] if is_at_start else committed(found)
        #: The first commit that counts for a stop rule, if the handle's calls have given one.
        self._rule_start: int | None = None
        #: The latest iteration that the acknowledgments of its unbooked input have named.
        self._last_input = 0
        #: The one of those that was taken last.
        self.last_ack: Ack | None = None
        #: The latest commit that it has run to, and the latest since `last_ack`, reached or not.
        self._ran_to, self._asked_since = self.commit, 0
        #: The last rule that was met since the last input, and its commit.
        self._met: dict[Below, int] = {}
        #: The last commit that it has waited for, and the furthest that it has not waited for.
        self._waited: int | None = None
        self._requested = 0
        #: The sequence after that of its latest input.
        self._batch_count = 0
        #: How far its last run with a rule may go, if it has not waited for that run.
        self.rule_until = 0
        #: The iteration from which each repeated input was set aside. `None` once it has asked so.
        self.set_aside: dict[str, int | None] = {}
        self._may_repeat = is_at_start and max(committed(found), found["until"]) > found["first"]
        self._is_sending = self._has_booked = self._has_sent = self._has_repeated = False

    @property
    def is_behind(self) -> bool:
        """Whether an earlier run of the same script may have gone further than this handle.

        That ends when the handle runs past the commit that it found, or if all its input is new.
        """
        return self._may_repeat and (self._has_repeated or not self._has_sent)

    @property
    def is_in_the_past(self) -> bool:
        """Whether the newest commit may be later than it was at this point of an earlier run."""
        return self.is_behind and self.commit < max(committed(self._found), self._found["until"])

    @property
    def own_newest(self) -> int | None:
        """The newest commit, by the handle's own calls. `None` if they leave that open."""
        return self.commit if self._waited == self.commit >= self._requested else None

    def has_asked_for(self, newest: int, commit: int) -> bool:
        """Whether the handle has reached `newest`, or has reached `commit` in a run up to it."""
        return self.commit >= newest or (self.commit >= commit and self._requested >= newest)

    @property
    def lacks_input(self) -> bool:
        """Whether an earlier run may have sent batches after those that the handle has sent."""
        return self.is_behind and self._batch_count < self._found["batch_count"]

    def note_request(self, until: int, *, has_rule: bool) -> None:
        """The handle has asked for a run, and does not wait for it."""
        with _NOTING:
            self._requested, self.rule_until = max(self._requested, until), until if has_rule else 0

    def note_input(self, ack: Ack, *, is_booked: bool) -> None:
        """A batch or an assignment was sent, for the first time or again."""
        with _NOTING:
            self._has_sent, self._met = True, {}
            self._has_repeated |= ack.sequence < self._found["batch_count"]
            self._has_booked |= is_booked
            self._batch_count = max(self._batch_count, ack.sequence + 1)
            if not is_booked:
                # Batches that are sent together may arrive in any order.
                others = self._rule_start if self._is_sending else None
                self._rule_start, self._is_sending = max(ack.first_iteration, others or 0), True
                self.commit = max(self.commit, ack.first_iteration - 1)
                self._last_input = max(self._last_input, ack.first_iteration)
                if not (others and self.last_ack and self.last_ack.sequence > ack.sequence):
                    self.last_ack, self._asked_since = ack, 0

    def note_move(self, first: int) -> None:
        """`last_ack` now begins in this iteration. Anybody's cancel may have moved it up."""
        with _NOTING:
            if self.last_ack and first < self.last_ack.first_iteration:
                self._rule_start, self._last_input = max(first, self._asked_since), first
                self.commit = max(first - 1, self._ran_to)

    def note_run(self, until: int) -> None:
        """The handle has asked for the iterations up to `until`, with no rule."""
        with _NOTING:
            self._rule_start, self._is_sending = max(until, self._rule_start or 0), False
            self._asked_since = max(self._asked_since, until)

    def note_cancel(self, newest: int) -> None:
        """The handle has stopped the simulation at this commit, and its input has moved up."""
        with _NOTING:
            self.commit = min(self.commit, newest)
            self._asked_since = min(self._asked_since, newest)
            self._last_input = min(self._last_input, newest + 1)
            if self._rule_start is not None:
                self._rule_start = min(self._rule_start, max(newest, self._last_input))

    def note_commit(self, commit: int, met: Below | None = None) -> None:
        """The handle has waited for this commit, at which the rule `met` may have ended a run."""
        with _NOTING:
            self.commit, self._is_sending = max(self.commit, commit), False
            self._ran_to = max(self._ran_to, commit)
            self._asked_since = max(self._asked_since, commit)
            self._may_repeat &= commit <= committed(self._found)
            if commit > self._found["first"]:
                self._has_repeated, self._waited = True, self.commit
            self._met = {met: commit} if met else self._met
            if self._rule_start is not None:
                self._rule_start = max(self._rule_start, commit)

    def rule_start(self, rule: Below, *, has_input: bool) -> int | None:
        """The first commit that counts for a rule, unless the handle's calls leave that open.

        Args:
            has_input: Whether anybody has ever sent the simulation input.
        """
        start = self._rule_start
        if start is None and self.is_at_start and not has_input:
            start = self.commit
        return None if start is None or self._has_booked else self._met.get(rule, start)

    def has_passed(self, commit: int, rule: Below) -> bool:
        """Whether the handle is beyond this commit, and has not just had it from this rule."""
        return commit < self.commit and self._met.get(rule) != commit
