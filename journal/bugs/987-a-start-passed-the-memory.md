# 987. A start passed the node's memory

Status: current

Area: checks and costs

**How it showed.** In the audit's memory profile, seed 1689178, two nodes of 128 MiB reached 211 and 196 MiB after a restart, before they had joined (P60).

**Cause.** Since [976](976-a-wrong-base-outlived-a-restart.md), a start rewrites the chains of recomputed commits. Each block that it read stayed in the cache,
and the task that evicts begins only after the join.

**Fix.** The rewriting evicts after each block.

**Test.** `test_a_start_rewrites_recomputed_commits_within_the_memory`. Its nodes reach 298 MiB without the fix, and 96 with it.

**Cost.** None that we measured. The rewriting of 976 itself delayed the join by about 11 s here, for 16 leased commits of 19 MB, with one thread on a busy machine.
Nobody has attacked this fix.
