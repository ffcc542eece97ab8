# 633. A leader that cannot be called hands over

Status: current

Area: leaders and links

**How it showed.** With the leader's port closed, or with the leader cut off from the workers alone, nothing committed for as long as
the fault lasted. The leader declared the sound nodes down, and a fork was refused because the cluster had "0.000 GB" of disk.

**Cause.** Consensus needs only the calls that the leader makes. Reports travel on calls to the leader, and silence was always
charged to the silent node.

| option | why not |
|---|---|
| hand over whenever work waits for silent nodes, with a backoff | leadership rotates while machines are really dead |
| hand over if voters answer consensus and send no reports | misses a leader that reaches the voters and not the workers |
| **ask the silent nodes, through the other voters** | chosen |

**Fix.** After 1 s of silence the leader sends a sample of the silent nodes a request through each other voter. Each probes both that
voter and the leader, with 12 KiB each way. If two nodes can call a voter and not the leader, the leader hands over to that voter.
One is enough if no commit is being made, or a link to the leader has failed too. A dead node answers nothing, and so moves nothing.
Every voter may be cut off from somebody, so each handover makes that node wait four times as long before its next.

A leader that most voters answer without reporting to it leaves the voters as they are. Otherwise it would give the votes to the
few nodes that it hears. A degraded leader now names the healthy voters as its successors. With fewer than two machines left,
a fork, a tag or a new simulation is refused for that reason, and not for its size.

**Tests.** `crates/simulator/tests/scenarios/partitions.rs`. The scenarios of a closed port, of a leader that reaches only the
voters, of its own rack and of the refusal each failed on all six seeds before the change. The random runs now have closed ports,
lost large packets, scattered cuts and cuts between groups, and half of those with three or more machines must also work while such
a fault lasts. They found that one witness must be enough when the leader hears a second machine and cannot send it data.

**Cost.** Three new requests. While two or more members are down, the leader makes up to 64 small calls every two minutes.
A handover takes about 8 s from the fault, most of which is the time in which a link fails.
