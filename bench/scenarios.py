"""The faults and the other load that each scenario adds to the job."""

from dataclasses import dataclass
from typing import Literal

FAULT_ITERATION = 25
LOST_BLOCK_ITERATION = 47
MEND_ITERATION = 10
LONG_PAUSE_S = 60
READERS = 40
USERS = 40

#: Nodes are killed and lose their disks, lose their power, or are cut off from the others.
Loss = Literal["wipe", "power", "cut"]
NodeFault = Literal[
    "kill-busiest", "kill-leader", "kill-holders", "pause-busiest", "pause-leader", "pause-each"
]


@dataclass(frozen=True)
class Scenario:
    summary: str
    cycles: int = 1
    #: Whether a cycle without faults runs first, as a baseline for the other cycles.
    calm_first: bool = False
    even: bool = False
    slow_node: bool = False
    readers: int = 0
    #: How many get the last cycle's composite as every second cycle begins. The others are calm.
    map_readers: int = 0
    users: int = 0
    small_batches: bool = False
    fault: NodeFault | None = None
    #: What happens to a whole rack.
    rack_fault: Loss | None = None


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
    "paused-leader": Scenario(
        "the coordinator's leader is paused for 60 s, beside 40 readers",
        calm_first=True,
        readers=READERS,
        fault="pause-leader",
    ),
    "lost-block": Scenario(
        "both holders of a block are killed at iteration 47, and lose their disks",
        calm_first=True,
        fault="kill-holders",
    ),
    "lost-rack": Scenario(
        "one rack is destroyed at iteration 25", calm_first=True, readers=READERS, rack_fault="wipe"
    ),
    "dark-rack": Scenario(
        "one rack loses its power at iteration 25, and returns in the next cycle",
        cycles=2,
        calm_first=True,
        readers=READERS,
        rack_fault="power",
    ),
    "cut-rack": Scenario(
        "one rack is cut off at iteration 25, and is mended in the next cycle; needs root",
        cycles=2,
        calm_first=True,
        readers=READERS,
        rack_fault="cut",
    ),
    "small-batches": Scenario(
        "40 senders send batches of 100 rows, and a node is killed half way", small_batches=True
    ),
    "maps": Scenario(
        "the composite is derived after each cycle, and 40 readers get it during every second one",
        cycles=12,
        calm_first=True,
        map_readers=READERS,
    ),
    "shared": Scenario(
        "40 users work beside the storm: 35 on small experiments, 5 slow, oversized or greedy",
        calm_first=True,
        users=USERS,
    ),
}
