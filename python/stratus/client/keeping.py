"""Tags and the retention. A script that runs again frees nothing that its first run kept later.

What such a script would free is put off until it does something new. By then it has repeated every
call of its first run.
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
        #: The tags that `untag` has left, and whether the script has set each again since.
        self._left_tags: dict[str, bool] = {}
        self._put_off_retention: int | None = None

    def repeated_tag(self, name: str, iteration: int | None) -> int | None:
        """The commit that the script's first run tagged here, if it moved the tag on later."""
        if name not in self._left_tags or not self._place.has_passed(iteration):
            return None
        self._left_tags[name] = True
        return self._place.commit if iteration is None else iteration

    def tag(self, name: str, iteration: int) -> None:
        if name in self._left_tags and iteration != self._old_tags[name]:
            self._delete(name)
        self._left_tags.pop(name, None)
        self._transport.change("PUT", self._tag_path(name), {"iteration": iteration})

    def untag(self, name: str) -> None:
        if self._place.may_be_behind and self._old_tags.get(name, -1) >= self._place.commit:
            self._left_tags[name] = False
            self._warn(f"the tag {name!r}")
        else:
            self._delete(name)

    def set_retention(self, asked: int | None) -> None:
        kept, self._put_off_retention = self._old_retention, None
        if self._place.may_be_behind and asked is not None and (kept is None or asked < kept):
            self._put_off_retention, asked = asked, kept
            self._warn("its longer retention")
        self._transport.change("PUT", f"{self._path}/retention", {"retention": asked})

    def catch_up(self) -> None:
        """Frees what was put off, if the script has done something new."""
        if self._place.is_repeating:
            return
        for name, is_set_again in self._left_tags.copy().items():
            if not is_set_again:
                self._delete(name)
        self._left_tags.clear()
        if (asked := self._put_off_retention) is not None:
            self.set_retention(asked)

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
            f"the script does something new. To free it now, use `cluster.open({self._name!r})`.",
            stacklevel=4,
        )
