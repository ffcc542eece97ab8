# 6101. After a set-aside, a restart dropped committed blocks

Status: current

Area: copies and disks

**Who found it.** The simulator, with seeds 1799510171222813, 1799514549478136 and 1799514980222799 at 7f6ada3f.

**How it showed.** A node that had restarted was listed for a block that it lacked. Each holder can lose its copy in this way, with no fault of a disk (P2, P43).

**Cause.** A block that the bad batch does not reach has the same cells when its iteration is computed again. The new record may be coded against fewer iterations, and so has another name on the disk.
A release is not durable, so a restart found both. It kept the longer coding and released the other. The join then released the longer one as abandoned, with all that was coded against it.
A rescue and a dispute abandon blocks in the same way.

**Fix.** The start keeps a coding that was stored later than the one that it adopts. The first join has the ledger, and builds the chain again from the records that are not abandoned.

| other option | why not |
|---|---|
| Always prefer the later coding | Later records can depend on the earlier one, as when a withdrawn record is read again after its replacement failed |
| Give the longer coding the later index | That is only in memory. Once the shorter one is overwritten, the next restart loses the block |

**Test.** `set_aside.rs::a_restart_keeps_the_blocks_that_replaced_those_of_the_failed_iteration`.

**Cost.** The pages of such a coding are freed at the join, and not at the start.
