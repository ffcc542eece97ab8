"""Finds the cluster through the members that it last listed, as well as at the given addresses.

Those addresses may all be drained in time. So the list outlasts each session, and the process too.
"""

import contextlib
import logging
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path

from stratus import errors
from stratus.client.cluster import Cluster, logged_in
from stratus.client.transport import Transport
from stratus.folder import read_json, write_json

#: How long the cluster has to vouch for another's token.
TOKEN_TIMEOUT_S = 2.0

log = logging.getLogger(__name__)


class Finder:
    """Connects with the transports that `begin` makes for `where`. Its list is in `records`."""

    def __init__(self, begin: Callable[[], Transport], where: str, records: Path) -> None:
        self._begin, self._where, self._path = begin, where, records.absolute() / "nodes.json"
        self._transport: Transport | None = None
        self._lock = threading.Lock()
        self._known = self._saved = {"given": list[str](), "members": list[str]()}
        with contextlib.suppress(errors.InvalidError):
            self._known = self._saved = read_json(self._path, self._known)

    def connect(self) -> Cluster:
        """Logs in with the service's own token."""
        transport = self._begin()
        # With other addresses the operator may mean another cluster, while the old one still runs.
        if (given := sorted(transport.endpoints.seeds)) == self._known["given"]:
            transport.endpoints.suggest(self._known["members"])
        self._transport, transport.on_members = transport, partial(self._note, transport, given)
        return logged_in(transport, self._where)

    def connect_as(self, token: str) -> Cluster:
        """A brief connection with another token, to the nodes that the service is using."""
        if not self._transport:
            raise errors.UnavailableError("The service has yet to reach the cluster.")
        return Cluster(self._transport.with_token(token, TOKEN_TIMEOUT_S))

    def _note(self, transport: Transport, given: list[str], members: list[str]) -> None:
        with self._lock:
            if transport is self._transport and members:
                self._known = {"given": given, "members": members}
            try:
                if self._known != self._saved:
                    write_json(self._path, self._known)
                    self._saved = self._known
            except OSError as error:
                log.warning("cannot keep the list of nodes yet: %s", error)
