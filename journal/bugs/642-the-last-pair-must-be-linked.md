# 642. The last two working machines must reach each other

Status: current

Area: leaders and links

**How it showed.** In a random run, one machine of three closed its port, and it had three nodes. The leader excluded nodes until one of
those and one sound machine were left. Nothing committed for 160 s, although the two sound machines reached each other.

**Cause.** [634](634-failed-links-are-probed-and-bypassed.md) changes one node at a time, and keeps two machines in service. Each review excluded one end of
the last failed link and took it back, because no other node could reach the remaining end either.

**Fix.** If the node that would return cannot reach those in service, the leader looks for any two machines without a failed link. They
get the work, and the nodes that cannot reach them are excluded.

**Test.** `the_only_two_machines_that_reach_each_other_work_although_both_were_excluded`, which fails with
`tests/planted/health-keeps-a-pair-that-is-cut.patch`.

**Cost.** A search over pairs of members in each review, only while no two machines in service reach each other.
