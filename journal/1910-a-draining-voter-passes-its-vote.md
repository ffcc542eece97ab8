# 1910. A draining voter passes its vote to a silent learner

Status: current. It replaces [1503](1503-a-drain-beside-a-rack-that-is-down.md).

**Problem.** Racks a, b and c have 4, 2 and 2 machines. Rack c is down, and a voter of b drains. Four voters must stay, so the drain waited, which breaks P51.
Six machines without labels, of which two are down, waited in the same way.

Entry 1503 showed that no outcome keeps three disks, two racks and room for one more failure. But only the first two are promised. And the same two events in the other
order already ended without a wait: the voter drains, rack c stops, and one of its machines keeps the fourth vote.

| voters afterwards | outcome |
|---|---|
| the same; the drain waits | breaks P51. Slurm or systemd then kills the node, which leaves no more room for a failure than the last row does |
| three of a, and one of b | an entry can commit in one rack (P50, P79) |
| two of a, one of b, and the node that has left | two more lost disks leave one voter of four, and so need a rescue (P44) |
| **two of a, one of b, and a silent learner of c** | chosen. Every entry is on three disks in two racks, and any two lost disks leave half of the voters |

**The rule** (`membership_plan.rs`). When only the floor keeps an unwanted voter, a silent learner takes its vote, if the rest are a majority. It is an ordinary joint change, which the model
checker already covers, since its changes never waited for a new voter to catch up. If the rest would be no majority, as when b has no machine left, another running machine
first gets a seat beyond its rack's limit (`seats.rs`).

**Cost.** Until a machine of c returns or is removed, one more failure among the three running voters stops commits.

**Tests.** Two tests required the wait, and now require the drain, and that the data then outlasts two lost disks or the large rack. The simulated operator no longer removes a machine
to give a drain its fourth voter. `demotion.rs` has old and lost disks after such a change, on the real crate.

**What is still broken.** Each has a scenario that is expected to fail.

- **P51,** if only two other machines of five or more run. Ending that drain would leave batches on two machines (P23), and from six machines on, a log that cannot commit.
- **P3,** on full disks, if a cone does not fit in memory. We considered two remedies, and built neither. Halving a cone in time fits any memory, but computes each half once for every piece that
  needs it, so the work multiplies at each level. A replay that keeps its blocks in memory would always fit where the run did, but every receipt and every read assumes that a listed block is flushed.

**A second cause, which the audit found.** On six machines with two down, a drain under load had not ended after 120 s (seed 206025). We first suspected the votes, but the node never got as far as asking to leave.
With only three machines staying, every hedged upload went to it, and each such copy had to be handed over again. An upload now asks a draining node only if the others cannot complete it, or after eight hedge delays.
The same seed then ended all three of its drains. During a drain, a hung disk can hold up a batch for 2 s instead of 0.25 s.
