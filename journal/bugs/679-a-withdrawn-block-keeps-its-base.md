# 679. A withdrawn block keeps its base

Status: current

Area: copies and disks

**How it showed.** Two consecutive commits were leased beyond their retention. One block of the later could not be read for a few seconds on either holder,
and was then lost although no byte had changed.

**Cause.** A read error starts a compaction. That saw no record after the earlier block, because the later one was withdrawn ([660](660-a-record-that-cannot-be-read-is-withdrawn.md)).
So it rewrote the earlier block whole and released the chain, which the later one was coded against.

**Fix.** A record is a base also if the difference from it is withdrawn. It is then neither rewritten nor released as surplus.

**Test.** `a_block_that_cannot_be_read_for_a_while_keeps_the_chain_that_it_was_coded_against`.

**Cost.** That chain stays until the withdrawn block is read again, replaced or no longer wanted.
