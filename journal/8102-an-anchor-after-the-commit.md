# 8102. A run's last anchor is made whole after its commit

Status: current. It changes a decision of [157](157-the-start-of-a-chain.md).

**Problem.** At full size the steps ended about 3 s before a cycle's last commit ([8000](8000-where-a-full-cycles-time-goes.md)).
Iteration 50 is an anchor, so its records are whole: 11.5 bytes a cell in place of 1.1. A tenth of the blocks have no twin, and some nodes
received 100 to 270 MB of their records, at about 100 MB/s. In the middle of a run, later iterations would overlap with that.

| option | |
|---|---|
| Choose twins for the anchor's bytes too | it computes those blocks twice in all 50 iterations, to save one |
| Send a difference, and have the holder make the whole record before its receipt | decoding 50 records is then in the tail |
| **Commit the difference, and rewrite it afterwards** | chosen. Tags already work so (`storage/compaction.rs`) |

It applies only to the last iteration of a run, to a block whose record is sent, and on a link that was tested and is slow.

**The price.** The second holder decodes its chain, which takes 0.15 to 0.3 µs a cell. That is about what sending 10 bytes cost on such links, and
it now falls between cycles. A cycle's measured processor time leaves it out, unless another cycle follows.

**Only the end of a chain can be rewritten.** So no record is coded against an anchor that is still a difference. If the next iteration comes
before the rewrite, its record is whole, and the link carries what it would have carried for the anchor.

**The gain is not measured.** Only the simulator tests it, since tests on real processes use loopback. On twelve machines ([8101](8101-three-states-and-a-quick-coding.md)) only 4% of the cells had no twin,
so there was no such tail before, and stalled disks hid the ends of the cycles after.
