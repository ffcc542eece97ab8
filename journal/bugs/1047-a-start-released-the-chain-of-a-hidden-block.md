# 1047. A start released the chain of a hidden block

Status: current; corrected by 1048

Area: copies and disks

**How it showed.** We staged in the simulator what [1041](1041-a-leased-commit-was-lost-to-a-start-that-could-not-read-it.md) had left. Readers leased 41 commits, more than had room for a third copy, and those expired.
Three nodes started while a record in the chain of the last commit failed its reads on both holders, and the run went on. When the errors ended the record was found, but the commit could not be decoded.

**Cause.** A start released the differences after a missing link. The bases before it were then wanted by nothing, so they were released too, and the run wrote over them.
The commit came back only if their pages happened to be set aside as doubtful first.

**Fix.** Only a node whose start met bad pages behaves differently. It keeps the differences that lack a base as withdrawn records. It also keeps a block's records of the 49 iterations before a leased commit, which is
the longest chain, while it lacks that commit's block and fewer than three other machines have it. When scrubbing finds the link, the chain counts again by the rules for withdrawn records.

We did not rewrite all such commits whole. There is no room for that, and full disks end every lease.

**Test.** `a_leased_commit_with_no_third_copy_outlasts_a_start_that_cannot_read_a_link_of_its_chain`. Without the fix the commit is lost on three seeds of six, which are those with three machines.
The planted bug is `chain-of-a-hidden-block-released`. The test of 1041 now passes through this fix alone, so `on_two_machines_a_commit_that_only_a_lease_keeps_needs_no_earlier_record` shows that one.

**Cost.** Such a node keeps those records until the lease ends. The random simulations draw no bad sectors, so they reach neither this fix nor 1046.

**What remains.** These commits are still chains on two machines. So a flipped bit in any link costs a copy, which is made again from the other, and damage to both chains before that loses the commit, as two lost disks would.
The guarantees say that such commits keep only two copies. A commit that stays hidden for longer than its lease lasts expires.
