# 3114. A voter whose disk hung kept its vote

Status: current

Area: voters and members

**Who found it.** An outside test of slow disks, on real nodes.

**How it showed.** One of three disks had hung for a minute. The leader restarted, and nothing committed again (P25, P50).

**Cause.** The voter answered the leader from memory, which counted as contact.

**Fix.** A voter reports a flush that has lasted 8 s. It then counts as silent, its health check names the disk, and if it leads it hands over.

**Tests.** `timing.rs::a_voter_whose_disk_hangs_gives_up_its_vote_so_that_the_others_can_restart`.
