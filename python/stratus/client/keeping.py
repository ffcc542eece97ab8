"""Tags and the retention. A script that runs again frees nothing that its first run kept later.

Such a script can make the very calls of a new job, so nothing here relies on telling them apart.
Tags change at once. But a commit that had a tag when the handle was made gets a hold, which is a
tag of this module's, in place of its last one. A shorter retention is put off. Both end when the
handle runs past the commits that it found, since it has then repeated every call of its first run.
"""

import contextlib
import re
import warnings
from typing import Any

from stratus import errors
from stratus.client.script_place import ScriptPlace
from stratus.client.transport import Transport, segment
from stratus.client.waiting import committed

#: A hold's name has its commit, and the one that was then the newest.
HOLD = re.compile(r"stratus:holds-\d+-at-\d+")


class Keeper:
    """Changes what the simulation at `path` keeps, for one handle."""

    def __init__(
        self, transport: Transport, path: str, description: dict[str, Any], place: ScriptPlace
    ) -> None:
        self._transport, self._path, self._place = transport, path, place
        self._name: str = description["name"]
        tags: dict[str, int] = description["tags"]
        self._holds = set(filter(HOLD.fullmatch, tags))
        #: The holds from before the simulation last ran on.
        self._ended_holds = {it for it in self._holds if it != self._hold_of(tags[it])}
        self._kept = {commit for name, commit in tags.items() if name not in self._ended_holds}
        self._untagged: set[str] = set()
        #: The tags that the script has repeated after their commits had expired.
        self._expired_tags: dict[str, int] = {}
        self._old_retention: int | None = description["retention"]
        #: The retention that was put off, and the `retention_changes` of that moment.
        self._put_off: tuple[int, int] | None = None

    def meant(self, iteration: Any) -> Any:
        """`iteration`, or the expired commit that this script has given that name."""
        is_tag = isinstance(iteration, str)
        return self._expired_tags.get(iteration, iteration) if is_tag else iteration

    def default_commit(self, name: str, reached: int | None) -> int:
        """The newest commit, or else the one that a script that runs again has got to."""
        status, place = self._status(), self._place
        own = max(place.commit, reached or 0) if place.is_at_start else reached
        is_moving = name in self._untagged and place.may_keep_later and place.has_run
        if own is not None and (is_moving or status["tags"].get(name) == own):
            return own
        return committed(status)

    def tag(self, name: str, commit: int) -> None:
        self._expired_tags.pop(name, None)
        try:
            self._put(name, commit)
        except errors.ExpiredError:
            if not (self._place.may_keep_later and commit <= self._place.commit):
                raise
            self._expired_tags[name] = commit
            self._warn(f"whose commit {commit} has expired, and cannot get the tag {name!r}.")
        else:
            self._release({self._hold_of(commit)} - {name})

    def untag(self, name: str) -> None:
        if self._place.may_keep_later and not HOLD.fullmatch(name):
            self._release(self._ended_holds)
            tags = self._status()["tags"]
            if (commit := tags.pop(name, None)) in self._kept and commit not in tags.values():
                self._holds.add(hold := self._hold_of(commit))
                self._put(hold, commit)
        self._untagged.add(name)
        self._expired_tags.pop(name, None)
        self._delete(name)

    def set_retention(self, asked: int | None) -> None:
        kept, self._put_off = self._old_retention, None
        if self._place.may_keep_later and asked is not None and (kept is None or asked < kept):
            self._put_off = asked, self._put_retention(kept)["retention_changes"]
            self._warn(f"which keeps its longer retention until it runs further. {self._advice}")
        else:
            self._put_retention(asked)

    def catch_up(self, until: int) -> None:
        """Frees what was kept, if a run to `until` is new. Another's later retention stands."""
        if until <= self._place.old_commit or not self._place.is_at_start:
            return
        self._release(self._holds)
        if put_off := self._put_off:
            retention, changes = put_off
            if self._status()["retention_changes"] == changes:
                self._put_retention(retention)
            self._put_off = None

    def _hold_of(self, commit: int) -> str:
        return f"stratus:holds-{commit}-at-{self._place.old_commit}"

    def _release(self, holds: set[str]) -> None:
        for hold in holds & self._holds:
            self._delete(hold)

    def _status(self) -> dict[str, Any]:
        return self._transport.json("GET", self._path)

    def _put_retention(self, iterations: int | None) -> dict[str, Any]:
        return self._transport.change("PUT", f"{self._path}/retention", {"retention": iterations})

    def _put(self, name: str, commit: int) -> None:
        try:
            self._transport.change("PUT", self._tag_path(name), {"iteration": commit})
        except errors.CapacityError as refusal:
            if self._holds:
                refusal.add_note(f"This script holds a commit that it untags. {self._advice}")
            raise

    def _delete(self, name: str) -> None:
        with contextlib.suppress(errors.NotFoundError):
            self._transport.change("DELETE", self._tag_path(name))
        self._holds.discard(name)

    def _tag_path(self, name: str) -> str:
        return f"{self._path}/tags/{segment(name)}"

    @property
    def _advice(self) -> str:
        return f"To free it now, use `cluster.open({self._name!r})`."

    def _warn(self, rest: str) -> None:
        message = f"This script is repeating an earlier part of {self._name}, {rest}"
        warnings.warn(message, stacklevel=4)
