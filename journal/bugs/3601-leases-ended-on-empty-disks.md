# 3601. Leases ended on nearly empty disks

Status: current

Area: copies and disks

**Who found it.** An outside recording of clients' requests, on real nodes. An outside test of storage found the read errors.

**How it showed.** A pinned commit answered 410 a second after it was read (P6, P56, P86, P111). It took one full disk of five, or three seconds of read errors during a run, or only ten open Datasets.

**Cause.** The leader ended a lease to free its commit's copies, by an estimate of the worst case. Past the retention that lost the commit.

**Fix.** It now drops only the copies ([3600](../3600-a-lack-of-room-evicts-a-leased-commit.md)). The next read waits for a recomputation.

**Tests.** `eviction.rs`: `an_expired_commit_outlasts_a_moment_in_which_no_disk_works` and `commits_of_more_chains_than_fit_are_evicted_and_read_again_and_again`.
