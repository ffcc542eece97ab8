"""Finds where a stop rule begins, and whether the history already has its commit."""

from collections.abc import Callable, Sequence
from typing import Any

from stratus.client.history import Ack, listed
from stratus.client.iterations import commit_at
from stratus.client.position import Position
from stratus.client.waiting import committed
from stratus.errors import ConflictError, InvalidError
from stratus.stop import Below
from stratus.time_axis import TimeAxis

Json = dict[str, Any]


class RuleSearch:
    """One call of `run` with a rule. It only reads, so a refusal changes nothing.

    Args:
        get: Gives the answer of a route below the simulation's path.
        found: The simulation as the handle found it.
    """

    def __init__(
        self, get: Callable[[str], Json], found: Json, position: Position, rule: Below, until: int
    ) -> None:
        self._get, self._found, self._position = get, found, position
        self._rule, self._until = rule, until

    def prepare(self, after: Any) -> tuple[Json | None, Json]:
        """The cluster's answer, if the history has the commit. Or else what the request adds."""
        if isinstance(after, str) and after == "newest":
            return None, {}
        status = self._get("")
        start = self._default_start(status) if after is None else self._given_start(after)
        if start is None:
            return None, {}
        # A first commit has no statistics of its own.
        start, newest = max(min(start, self._until), status["first"] + 1), committed(status)
        commits = listed(self._get, "commits", start, min(newest + 1, self._until))
        met = (it["iteration"] for it in commits if self._rule.is_met(it["statistics"]))
        if (commit := next(met, self._until)) > newest:
            return None, {"after": max(start - 1, newest)}
        if after is None:
            self._check_clear(commit, start, status)
        return status | {"stop_from": commit}, {}

    def _given_start(self, after: Any) -> int:
        acks = after if isinstance(after, list | tuple) else [after]
        if acks and all(isinstance(it, Ack) for it in acks):
            start = self._last_to_begin(acks)
        else:
            start = commit_at(after, TimeAxis.from_metadata(self._found["metadata"])) + 1
        if start > self._until:
            raise InvalidError(f"The rule begins at {start}, so it cannot end by {self._until}.")
        return start

    def _last_to_begin(self, acks: Sequence[Ack]) -> int:
        """The latest first iteration. A batch may have moved up since it was acknowledged."""
        last = 0
        for ack in sorted(acks, key=lambda it: -it.first_iteration):
            if ack.first_iteration > last:
                found = listed(self._get, "batches", ack.sequence, ack.sequence + 1)
                firsts = (it["first_iteration"] for it in found if it["id"] == ack.id)
                last = max(last, next(firsts, ack.first_iteration))
        return last

    def _default_start(self, status: Json) -> int | None:
        if ack := self._position.last_ack:
            self._position.note_move(self._last_to_begin([ack]))
        start = self._position.rule_start(self._rule, has_input=status["batch_count"] > 0)
        if start is None and self._position.is_behind:
            unclear = "this handle's calls do not say where the rule begins"
            raise self._refusal(unclear, self._position.commit)
        return start

    def _check_clear(self, commit: int, start: int, status: Json) -> None:
        """Raises unless a commit from the history is the only one that the caller can mean."""
        if self._position.has_passed(commit, self._rule):
            raise self._refusal(f"the rule would go back to commit {commit}", start - 1)
        count = status["batch_count"]
        for last in listed(self._get, "batches", max(count - 1, 0), count):
            # Input that was found computed can be the script's own, from its later cycles.
            computed = self._found["until"] if count == self._found["batch_count"] else 0
            if last["first_iteration"] > max(commit, computed):
                left_out = f"the rule would give commit {commit}, which lacks {last['id']!r}"
                raise self._refusal(left_out, start - 1)

    def _refusal(self, reason: str, after: int) -> ConflictError:
        return ConflictError(
            f"{self._found['name']} is already at iteration {committed(self._get(''))}, and "
            f"{reason}. In a script that runs again, give `after=ack`, with the Ack of the input "
            f"that the rule follows, or `after={after}` to count the commits after that one. To "
            'go on from the newest commit, give `after="newest"`.'
        )
