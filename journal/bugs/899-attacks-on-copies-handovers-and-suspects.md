# 899. Attacks on slow holders, handovers and suspect blocks

Status: current

Area: leaders and links

These ran in the simulator, with all its checks, and not on real processes. None needed a change.

| fix | attack | outcome |
|---|---|---|
| 890 | Two of eight nodes kept being stopped, while a third returned just as its copies were replaced. Once a fourth copy had been given up beside a slow holder, the other two holders were destroyed | 5 seeds of 20 got that far. Repair made all copies again from the slow node, and the run was right |
| 893 | After 20 minutes of handovers in turn, the leader lost all six workers | commits went on within the checker's limit: `many_handovers_do_not_delay_one_that_work_waits_for` |
| 971 | Two recomputed commits were leased and had expired. All nodes lost power eight times, one to three seconds apart, which is when they rewrite such blocks | both were read, on 20 seeds |

Counting slow holders leaves three listed copies on three machines that report. A slow node that falls silent stops counting after the same timeout as any other, and a
returning node has always released its own copy beside slow holders.

## A node that stays down for ten minutes

If cuts between the leader and one worker follow each other with no calm minute, handovers back off, and that worker can stay down for ten minutes of a lasting cut ([892](892-old-handovers-delayed-a-new-one.md)).
This breaks no promise.

- P28 is about the cluster's commits, batches and reads. They go on through each of 16 such cuts, and the worker is back within 20 s of each cut's end:
  `work_goes_on_through_cuts_that_leave_no_calm_and_the_node_returns_when_they_end`.
- If work waits for that node's data or machine, the delay is at most 20 s, however many handovers there have been.
- The worker takes no change meanwhile, like any node that is cut off. A client must use another node, as the Python client does.
- A handover does not mend the link, so it adds nothing to the largest set of machines that all reach each other.
