"""Tags and the retention. A script that runs again frees nothing that its first run kept later.

What such a script would free is put off until it runs past the commits that it found. By then
it has repeated every call of its first run.

Before its first run it looks like a job that only moves a tag. So that move is made, but the old
commit gets a second name until a run shows which it is.
"""

import contextlib
import warnings
from typing import Any

from stratus import errors
from stratus.client.script_place import ScriptPlace
from stratus.client.transport import Transport, segment


class Keeper:
    """Changes what the simulation at `path` keeps, for one handle."""

    def __init__(
        self, transport: Transport, path: str, description: dict[str, Any], place: ScriptPlace
    ) -> None:
        self._transport, self._path, self._place = transport, path, place
        self._name: str = description["name"]
        self._old_tags: dict[str, int] = dict(description["tags"])
        self._old_retention: int | None = description["retention"]
        #: The tags that `untag` has left, and the commit that the script has given each since.
        self._left_tags: dict[str, int | None] = {}
        #: The old and new commits of the tags that were moved before the first run.
        self._early_moves: dict[str, tuple[int, int]] = {}
        self._put_off_retention: int | None = None

    def repeated_tag(self, name: str, iteration: int | None) -> int | None:
        """The commit that the script's first run tagged here, if it moved the tag on later."""
        if name not in self._left_tags or not self._place.has_passed(iteration):
            return None
        commit = self._place.newest if iteration is None else iteration
        if self._old_tags[name] < commit <= self._place.commit:
            return None
        self._left_tags[name] = commit
        return commit

    def tag(self, name: str, iteration: int) -> None:
        if name in self._left_tags and iteration != (old := self._old_tags[name]):
            if self._place.may_be_behind and not self._place.has_run:
                self._delete(f"{name}.before")
                self.tag(f"{name}.before", old)
                self._early_moves[name] = old, iteration
            self._delete(name)
        self._left_tags.pop(name, None)
        self._transport.change("PUT", self._tag_path(name), {"iteration": iteration})

    def untag(self, name: str) -> None:
        if self._place.may_be_behind and name in self._old_tags:
            self._left_tags[name] = None
            self._warn(f"the tag {name!r}")
        else:
            self._delete(name)

    def set_retention(self, asked: int | None) -> None:
        kept, self._put_off_retention = self._old_retention, None
        if self._place.may_be_behind and asked is not None and (kept is None or asked < kept):
            self._put_off_retention, asked = asked, kept
            self._warn("its longer retention")
        self._put_retention(asked)

    def catch_up(self, until: int) -> None:
        """Does what was put off, if a run to `until` is new. Later changes by others stand."""
        while self._early_moves:
            name, (old, new) = self._early_moves.popitem()
            if until <= self._place.old_commit:
                self._delete(name)
                self.tag(name, old)
                self._old_tags[name], self._left_tags[name] = old, new
            self._delete(f"{name}.before")
        has_work = self._left_tags or self._put_off_retention is not None
        if not has_work or until <= self._place.old_commit:
            return
        status = self._transport.json("GET", self._path)
        for name, commit in self._left_tags.copy().items():
            is_unchanged = status["tags"].get(name) == self._old_tags[name]
            if is_unchanged and commit is None:
                self._delete(name)
            elif is_unchanged and commit is not None and commit >= status["oldest"]:
                if commit != self._old_tags[name]:
                    self._delete(name)
                self.tag(name, commit)
        if self._put_off_retention is not None and status["retention"] == self._old_retention:
            self._put_retention(self._put_off_retention)
        self._left_tags, self._put_off_retention = {}, None

    def _put_retention(self, iterations: int | None) -> None:
        self._transport.change("PUT", f"{self._path}/retention", {"retention": iterations})

    def _delete(self, name: str) -> None:
        with contextlib.suppress(errors.NotFoundError):
            self._transport.change("DELETE", self._tag_path(name))
        self._left_tags.pop(name, None)
        self._old_tags.pop(name, None)

    def _tag_path(self, name: str) -> str:
        return f"{self._path}/tags/{segment(name)}"

    def _warn(self, kept: str) -> None:
        warnings.warn(
            f"This script is repeating an earlier part of {self._name}, which keeps {kept} until "
            f"the script runs further. To free it now, use `cluster.open({self._name!r})`.",
            stacklevel=4,
        )
