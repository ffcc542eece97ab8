"""The calls that decide which commits are kept.

A handle that is behind frees nothing that it found kept, since an earlier run of its script may
have kept that at a later point.
"""

import contextlib
import warnings
from typing import Any

from stratus import errors
from stratus.client.iterations import commit_at, whole
from stratus.client.simulation_base import SimulationBase
from stratus.client.transport import segment
from stratus.client.waiting import committed


class Tagging(SimulationBase):
    """The part of `Simulation` that sets tags and the retention."""

    def tag(self, name: str, iteration: Any = None, *, move: bool = False) -> int:
        """Names a commit, by default the newest, and keeps it past the retention.

        Args:
            move: Moves a tag that names an earlier commit, in one step. A tag never moves back, so
                a script that runs again leaves it where it is. `untag` it to move it back.

        Returns:
            The commit that the name now means to this handle.
        """
        if iteration is None:
            commit = self._default_commit(name, move)
        else:
            commit = commit_at(iteration, self.time_axis)
        if (is_behind := self._position.is_behind) and move:
            self._check_move(name, commit)
        request = {"iteration": commit, "move": move}
        try:
            answer = self._transport.change("PUT", self._tag_path(name), request)
        except errors.ExpiredError as expired:
            if not is_behind:
                raise
            raise errors.ExpiredError(
                f"{expired}. If this script runs again, and has removed the tag {name!r} before, "
                "give its tags names that it uses again, with `move=True`."
            ) from None
        self._own_tags[name] = None
        own = max(commit, self._tagged.get(name, commit))
        if (named := answer.get("iteration", commit)) > own and is_behind:
            named = self._own_tags[name] = own
        self._tagged[name] = named
        if named > commit:
            message = f"The tag {name!r} stays at commit {named}. To move it back, `untag` it."
            warnings.warn(message, stacklevel=2)
        return named

    def untag(self, name: str) -> None:
        """Lets a tagged commit expire like any other."""
        if self._position.is_behind and name in self._description["tags"]:
            moving = f"To move the tag, call `tag({name!r}, k, move=True)` with no `untag`. "
            raise self._refusal(f"remove the tag {name!r}", f"untag({name!r})", moving)
        with contextlib.suppress(errors.NotFoundError):
            self._transport.change("DELETE", self._tag_path(name))
        self._own_tags.pop(name, None)
        self._tagged.pop(name, None)

    @property
    def retention(self) -> int | None:
        """How many iterations behind the newest stay readable; `None` is for ever."""
        return self.status()["retention"]

    def set_retention(self, iterations: int | None) -> None:
        """Changes the retention. Commits that have already expired do not come back.

        With `None` nothing expires, and new work is refused once the disks are full.
        """
        asked = None if iterations is None else whole(iterations)
        found = self._description["retention"]
        if self._position.is_behind and asked is not None and (found is None or asked < found):
            leaving = "If the script lengthens it again later, leave out this call. "
            raise self._refusal("shorten the retention", f"set_retention({asked})", leaving)
        self._transport.change("PUT", f"{self._path}/retention", {"retention": asked})

    def _check_move(self, name: str, commit: int) -> None:
        """Raises if an earlier run of the script has passed this call, and made no such move."""
        newest, tags = committed(self._description), self._description["tags"]
        has_later_tag = any(tags[it] == commit == newest for it in tags.keys() - self._own_tags)
        is_early = has_later_tag or not self._position.has_asked_for(newest, commit)
        if commit > tags.get(name, commit) and is_early:
            naming = "Give it a commit that the script has run to, and not one from the status. "
            edit = f"tag({name!r}, {commit}, move=True)"
            raise self._refusal(f"move {name!r} from commit {tags[name]}", edit, naming)

    def _default_commit(self, name: str, move: bool) -> int:
        """The newest commit, unless the call repeats one that tagged the handle's own."""
        status, position = self.status(), self._position
        newest, tagged = committed(status), status["tags"].get(name)
        if tagged == position.commit and (position.is_behind or not move):
            return tagged
        if position.is_behind and position.commit != newest:
            naming = f"Say which commit it means, as in `tag({name!r}, k, move=True)`. "
            edit = f"tag({name!r}{', move=True' if move else ''})"
            raise self._refusal(f"give {name!r} to the newest commit", edit, naming)
        return newest

    def _tag_path(self, name: str) -> str:
        return f"{self._path}/tags/{segment(name)}"

    def _refusal(self, change: str, call: str, advice: str = "") -> errors.ConflictError:
        return errors.ConflictError(
            f"This handle has done nothing new to {self.name}, so it may be a script that runs "
            f"again, and must not {change}. {advice}To make the change whatever has happened "
            f"since, call `cluster.open({self.name!r}).{call}`."
        )
