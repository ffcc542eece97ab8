# 5756. Nodes that cannot write stop serving stored commits after 40 s

Status: current

Area: copies and disks

**Who found it.** An outside check of a fix.
Harm: crash or hang (refused). Promise: P56 ("goes on serving what it has"); with `--pair`, P68 (a lazy Dataset outlives any node). A regression of 277b7652. Journal 5100 says that no promise asks for such reads; neither promise was changed.

Three nodes whose writes fail (RLIMIT_FSIZE 0). An open Dataset of a stored, tagged commit, with `retention=None`, is read 65 s later.
7bbb2b74 and the release serve it. 52c8c391 blocks for ten times `timeout_s` (ten minutes by default) and raises UnavailableError. Control passes.
`--pair`: the same after one node of two is killed; 7bbb2b74 and the release serve it.

Cause: protocol/src/gateway/leases.rs:44 (`confirm`) demands a `sync` for every read, also of commits that need no lease (tagged, `keep_every`, `retention=None`). Python's `Lease._read` tries `if_stored` only in its first 5 s, and not after a 503.

**Fix.** No lease ends while there is no leader. So a node goes on serving if half of the voters have lately told it that they know none ([5100](../5100-a-read-that-succeeds-keeps-its-lease.md)). One that reaches fewer still answers 503 after 40 s, also for a tagged commit, whose tag the others may have removed.

**Test.** `reads_go_on_for_as_long_as_no_leader_could_end_their_lease`. Both cases now pass on real nodes.
