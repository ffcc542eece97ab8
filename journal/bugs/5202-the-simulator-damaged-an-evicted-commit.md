# 5202. The simulator tried to damage a commit that had no copies

Status: current

Area: checks and costs

**Who found it.** The simulator, with seed 1799503244944124 at 7bbb2b74.

**How it showed.** The simulator itself panicked while it chose a chain to damage. No node was at fault.

**Cause.** It took every leased commit to be stored. On small disks, one can be evicted and recomputed for its reader ([3600](../3600-a-lack-of-room-evicts-a-leased-commit.md)).

**Fix.** It damages only stored commits, and reads the evicted ones too. It also excused a lease that had ended for lack of room, which none may now do, so that excuse is gone.

**Test.** `evicted_commits_are_read_beside_leased_ones_whose_chains_are_damaged`.
