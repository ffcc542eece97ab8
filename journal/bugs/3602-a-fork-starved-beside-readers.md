# 3602. A fork starved beside readers while one disk was full

Status: current

Area: copies and disks

**Who found it.** An outside recording of clients' requests, on real nodes.

**How it showed.** With one full disk of five and three busy readers, no fork of 64 MB was made in 30 s (P28, P56).

**Cause.** Only the two leases that were renewed last were kept. The fork's lease ended, and its copying with it.

**Fix.** A commit that a fork waits for is never evicted ([3600](../3600-a-lack-of-room-evicts-a-leased-commit.md)).

**Tests.** `a_fork_is_made_beside_busy_readers_while_one_disk_is_full`.
