"""The machine's clock, which gives analyses their dates. A wrong date cannot be taken back.

So the clock is compared with the nodes' at the start, and again whenever it has jumped.
"""

import datetime
import email.utils
import random
import statistics
import time

from stratus.client.transport import Request, Transport
from stratus.service.faults import NotNowError

#: Clocks that are this close agree.
TOLERANCE_S = 60.0
#: How many nodes are asked.
MAX_ASKED = 5


class Clock:
    """Threads may share it."""

    def __init__(self) -> None:
        #: The wall clock less the monotonic one, when it was last found to be right.
        self._offset_s: float | None = None

    def now_s(self, transport: Transport) -> float:
        """Seconds since 1970. Raises `NotNowError` if most nodes agree on another time."""
        offset_s = (now_s := time.time()) - time.monotonic()
        if self._offset_s is not None and abs(offset_s - self._offset_s) <= TOLERANCE_S:
            return now_s
        if lead_s := _agreed_lead_s(transport):
            side = "ahead of" if lead_s > 0 else "behind"
            raise NotNowError(
                f"This machine's clock is {abs(lead_s):.0f} s {side} the nodes'. Files and cycles "
                "wait until the clocks are set."
            )
        if abs(time.time() - time.monotonic() - offset_s) <= TOLERANCE_S:
            self._offset_s = offset_s
        # It may have been set while the nodes were asked.
        return self.now_s(transport)


def _agreed_lead_s(transport: Transport) -> float:
    """How far this machine is ahead of most nodes, or 0 if it is not, or if they disagree."""
    urls = [it for it in transport.endpoints.urls if transport.endpoints.is_well(it)]
    leads = {}
    for url in random.sample(urls, min(len(urls), MAX_ASKED)) or [""]:
        sent = datetime.datetime.now(datetime.UTC)
        node, answer = transport.exchange(Request("GET", "/v1/whoami", preferred=(url,)))
        if stated := answer.headers.get("date"):
            theirs = email.utils.parsedate_to_datetime(stated)
            # The node has read its clock at some moment between these two.
            ours = min(max(sent, theirs), datetime.datetime.now(datetime.UTC))
            leads[node] = (ours - theirs).total_seconds()
    middle_s = statistics.median_low(leads.values() or [0.0])
    agreeing = sum(abs(it - middle_s) <= TOLERANCE_S for it in leads.values())
    return middle_s if abs(middle_s) > TOLERANCE_S and agreeing > len(leads) / 2 else 0
