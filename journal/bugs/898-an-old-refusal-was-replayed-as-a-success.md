# 898. An old refusal was replayed as a success

Status: current

Area: leaders and links

**How it showed.** We attacked [972](972-a-fork-could-not-be-repeated.md) on real nodes. Under 0.2.0 we forked a simulation, changed the fork's retention, and repeated the call, which was refused.
After the upgrade, all three nodes logged that their ledgers differed from the leader's, and advised emptying their folders.

**Cause.** The ledger records the outcome of each caller's newest call. The new rule was applied to the entries of 0.2.0 too, so the replay recorded a success, and the old log's checksums no longer matched.

**Fix.** The rule holds from format 7 on, as [821](../821-reading-the-previous-format.md) requires.

**Test.** `a_repeated_fork_that_the_previous_release_refused_is_refused_when_its_log_is_replayed`, which fails with `tests/planted/old-fork-refusal-not-replayed.patch`.

**Cost.** None.
