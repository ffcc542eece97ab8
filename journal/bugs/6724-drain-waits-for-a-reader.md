# 6724. After disks were replaced, a drain never ends while a reader keeps an old commit open

Status: current

Area: voters and members

**Who found it.** An outside test of the core.
Harm: crash or hang. Promise: P51. Regression since 1fa55793: no.
**How it showed.** A record under faults had a drain of 70 s on a healthy cluster with no clients, about the time in which leases lapse. Staged on four nodes: a reader pins commits 8 to 10 of 12, and commit 11 is tagged while one node is paused for a second, so the others compute those commits again. The others' disks are then replaced one at a time, each after `lacking_copies` is 0. Then the first node gets SIGTERM, while the reader reads one cell of each commit every 2 s. After 120 s it is still `draining`, with three nodes `up` and no copy lacking. It does not exit with status 3 either. It leaves 68 s after the last read. It showed in 3 of 3 runs, and in 1 of 1 on 1fa55793. With no disk replaced, it leaves after 4 s (2 of 2).
**Cause.** From reading: the draining node has blocks of the leased commits as bases of its newest chain, but the ledger lists only the replay's holders, whose disks are gone. `Catalog::has_scarce_record` (`crates/protocol/src/storage/catalog/mod.rs`) holds the drain until a staying node is listed for each such record. `Ledger::leased_blocks` (`crates/ledger/src/members/replicas.rs`) leaves out blocks with no listed holder, so nobody claims or copies them, and small reads ask for no replay. `Stall::check` (`crates/protocol/src/member/leave.rs`) has no limit for this wait.

**Fix.** A draining node that waits only for records for which it is not listed claims them. Repair then copies them like any leased block. Any other wait ends with status 3 once no copy has been made for five minutes, as when the node cannot read the last copy of a leased block.
The count is the whole cluster's, since a node may rightly wait for another's long drain.

**Tests.** `a_drain_hands_over_the_leased_blocks_that_it_has_only_as_bases_of_a_chain` and `a_drain_that_cannot_read_the_last_copy_of_a_leased_block_is_given_up`, in the simulator's `lease_room.rs`.
