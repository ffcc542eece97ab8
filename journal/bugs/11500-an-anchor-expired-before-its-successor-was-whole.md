# 11500. An anchor expired before its successor was whole

Status: current

Area: copies and disks

**Who found it.** A fresh seed of the simulator ([10920](10920-the-simulator-damaged-every-copy-of-an-anchor.md)), and then an outside test of runs, on real processes.

**How it showed.** On two machines, a bit flipped in a record of commit 46 on one disk and of 47 on the other. Both nodes were killed just after commit 50. That commit could neither be read nor computed again, although none of its own records was damaged.

**Cause.** A run's last anchor is stored as a difference, and is rewritten about a second later. The ledger counted such a record as a copy, so the anchor before it expired at once. A tagged commit and a fork's first commit were exposed in the same way.

**Fix.** The ledger knows which holders may still have differences ([journal 11500](../11500-a-copy-counts-once-it-is-whole.md)). The earlier anchor is kept until the later one, and every pinned or forked commit between them, is whole on enough machines.
The parent recomputes a fork's first commit if that is lost meanwhile. The simulator no longer spares a whole chain of each durable commit.

**What remains.** A fork whose parent is deleted within that time has no anchor to be recomputed from. On three machines or more, its third copy is whole from the start.

**Tests.** `flips_in_older_records_do_not_lose_the_anchor_that_ends_a_run`, `flips_in_older_records_do_not_lose_a_commit_that_was_just_tagged_or_forked`, `a_holder_that_cannot_rewrite_an_anchor_does_not_hold_up_the_expiry` and `an_anchor_that_has_replaced_another_survives_damage_to_the_chains_before_it`.
