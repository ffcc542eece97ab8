"""The faults and the other load that each scenario adds to the job."""

from dataclasses import dataclass
from typing import Literal

FAULT_ITERATION = 25
LOST_BLOCK_ITERATION = 47
LONG_PAUSE_S = 60
READERS = 40
USERS = 40


@dataclass(frozen=True)
class Scenario:
    summary: str
    cycles: int = 1
    #: Whether a cycle without faults runs first, as a baseline for the other cycles.
    calm_first: bool = False
    even: bool = False
    slow_node: bool = False
    readers: int = 0
    users: int = 0
    small_batches: bool = False
    fault: (
        Literal["kill-busiest", "kill-leader", "kill-holders", "pause-busiest", "pause-each"] | None
    ) = None


SCENARIOS = {
    "calm": Scenario("no faults"),
    "forecast-day": Scenario(
        "five cycles with a slow node and 40 readers; in each, the busiest node loses its disk",
        cycles=5,
        slow_node=True,
        readers=READERS,
        fault="kill-busiest",
    ),
    "even": Scenario("no faults, and as many observations spread evenly", even=True),
    "slow-node": Scenario("one node runs at a tenth of its speed", calm_first=True, slow_node=True),
    "long-pause": Scenario(
        "the busiest node is paused for 60 s", calm_first=True, fault="pause-busiest"
    ),
    "rotating-pause": Scenario(
        "at every commit another node is paused, for two calm iterations' time",
        calm_first=True,
        fault="pause-each",
    ),
    "lost-leader": Scenario(
        "the coordinator's leader is killed and loses its disk",
        calm_first=True,
        fault="kill-leader",
    ),
    "lost-block": Scenario(
        "both holders of a block are killed at iteration 47, and lose their disks",
        calm_first=True,
        fault="kill-holders",
    ),
    "small-batches": Scenario(
        "40 senders send batches of 100 rows, and a node is killed half way", small_batches=True
    ),
    "shared": Scenario(
        "40 users work beside the storm: 35 on small experiments, 5 slow, oversized or greedy",
        calm_first=True,
        users=USERS,
    ),
}
