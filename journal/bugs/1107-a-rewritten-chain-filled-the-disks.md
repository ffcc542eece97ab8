# 1107. A rewritten chain filled the disks, and ended every lease

Status: current

Area: the compiler

**How it showed.** In an attack on [1041](1041-a-leased-commit-was-lost-to-a-start-that-could-not-read-it.md), on two real nodes of 120 MB, with no fault. Readers had leases on 46 consecutive commits of 4 MB.
When those passed their retention, each node went from 10 MB to 118 MB. The next write failed, and all 46 leases ended, so every reader got 410. Three machines with one down did the same. This broke P6.

**Cause.** 1041 rewrites the leased commits that have room for a third copy. But a chain is rewritten from its end, so one such commit had all the later leased commits of its chain written whole too.
Nothing had counted that space, which could be 49 states.

**Fix.** The commits between two anchors are rewritten only if all the leased ones have room.

**Test.** `test_two_machines_keep_leased_commits_that_fit_only_as_differences` loses 49 commits of 49 without the fix. The planted bug is `leased-chain-fills-the-disks`.
In the first case the nodes now stay below 18 MB, and no write fails. The leases that outgrow their share still end after iteration 62, as in 0.2.0, and the newest two last.

**Cost.** Where leases outgrow that room, the first few between two anchors now keep their chains too, as the later ones do. 1041 does not protect them from a start at which neither holder can read a link.
