# 893. A long iteration kept the leadership rotating

Status: current

Area: leaders and links

**How it showed.** We repeated the cuts of [646](646-handovers-in-turn-stay-slow.md), in which no voter can be called by every node, with iterations of several minutes. The leader changed 76 times in 40 minutes,
and as often at the end as at the start.

**Cause.** An iteration that had not committed for 10 s counted as work that waits for the silent nodes. That limited the delay of a handover to 20 s, however many there had been.

**Fix.** If an overdue commit is the only sign, each handover after a node's second doubles that limit, up to ten minutes. It stays at 20 s if inputs or machines are lacking, or a link
of the leader has failed. The same 40 minutes now have 28 changes, of which 4 come in the last 15 minutes.

**Test.** `a_long_iteration_does_not_keep_voters_handing_over_as_if_work_waited`, which fails with `tests/planted/long-iteration-keeps-handovers-quick.patch`.

**Cost.** After a node has handed over three times with no calm between, a stall that has no other sign waits longer for the next handover. Each change of leader still makes nodes repeat steps,
so these runs stayed slower than calm ones: one commit or none in the 40 minutes, against two.
