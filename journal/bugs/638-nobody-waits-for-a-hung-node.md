# 638. Nobody waits for ever at a node whose main thread hangs

Status: current

Area: leaders and links

**How it showed.** [632](632-a-hung-leader-hands-over.md) made a hung leader hand over, but the simulator had no such fault. A node with many
cores answers pings on other threads, so a call to it neither returns nor fails. With that fault in the simulator, four waits never ended.

| who waited | at which node |
|---|---|
| a new node | its first seed |
| a node that cannot be called, and so hears of no new leader | the old leader |
| a request that goes around a failed link | the forwarder |
| a node that rejoins from more than 256 entries behind | its relay |

**Cause.** Each of these calls ended only with a response or an error of the link. Requests for data also end when the ledger
shows that their target is silent, but that rule did not cover the forwarder. A failed relay is noticed only by reports, and a node
sends none between two incarnations.

**Fix.** A request for the leader goes to the next guess after 15 s, and the limit doubles with each attempt. A forwarded request ends when
its forwarder is marked silent. A node uses a relay only while it sends reports.

**Tests.** The four scenarios in `partitions.rs` and `relays.rs` whose names end in `hangs` failed on six seeds of six before the change.
The random runs now have this fault, both passing and lasting. Their lasting faults may now also interrupt a run, and two may overlap.

**Cost.** One timer for each request to the leader. A proposal that a slow leader holds for 15 s is sent again, which was always allowed.
