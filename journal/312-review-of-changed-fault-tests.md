# 312. A review of the fault tests that changed since 0f04562

Status: current

A fault test may be replaced only by one that is as strict, and somebody who did not write the change checks that. This
review read each change to the two simulations, their checkers and the tests on real processes, up to fe3a4df.

## Weaker than before

| commit | change | outcome |
|---|---|---|
| 475c4e5 | wrong replays were taken out of the mix of faults, after they had found a defect | undone by 0462b3d, which fixes the defect |
| d385e0f | seeds that swap addresses had no old disks, and the guarantees named that as a limit | it hid a loss of commits with one bad disk. Fixed in journal 311, and the faults are mixed again |

## As strict, or stricter

| commit | change | why it stands |
|---|---|---|
| a6d523c | the scenario of full disks stops checking after 128 entries | the rule lasts only that long. All four disks are still checked on its six seeds, and a second run always checks four |
| 2a3641a, e6c4f54 | a simulation may stop for a faulty machine, and `ClearFailure` may be refused | allowed only for a simulation that was really given a wrong result, and only with that message |
| c8c6c2c | the scenario of a late retention change is gone | `check/changes.rs` checks every entry of every seed for it, and the audit now checks it on real processes |
| c8c6c2c | expiry is checked against the highest floor so far | equal to the old check while the retention is constant, which it always was |
| c8c6c2c | `StaleCall` is always an acceptable response | it is a new response. The client retries it, so a node that always gave it would fail the wait for progress |
| d385e0f | two of four lost disks left the scenario of refusals | a new scenario requires the same stall, and progress after `--lost-voter` |
| d385e0f | the nemesis no longer spares the voters' majority | stricter: it trusts the documented limit, and not the present voters |
| ae57c97 | a planted bug is deleted | the second round of vote requests, which it broke, is deleted too |
| e6af1de, 1a08830 | another test catches the planted second founding | the old test remains, and the restore test is stricter |
| 3c7b952 | `check_origin` leaves out batches that a longer lifetime would revive | a documented new rule. The check is still an equality |
| f033cbb | offsets in the store's tests move by a page; partial holders are audited | the same records are damaged |
| d6f1fbc | a scenario counts decoded records, and not cells | every decode of a block is counted, and the second read must add none |
| 5ba34c6, afd35a8, 57a7d54, 7208c14 | a token for Ray; links with a bandwidth; new checks | nothing is relaxed. One speed must now recover in 10 periods, not 30 |
| 34e8f65 | a holder's disk may have a wrong record beside the right one | the wrong one was released. Every reply is still compared with the reference |
| cbe64cd | a check that no node leaves with its vote is gone from `check/drains.rs` | it was new, and `host.rs` checks that when the node exits |

## Limits that were added to the guarantees

- **Five machines count from when five voters were shown**, and **removing a voter's machine counts as a loss.** Both are
  fair. No protocol survives two losses before it has five copies of its log.
- **A cluster of two needs `--lost-voter` after a lost disk.** No data is lost, but the emptied node no longer catches up
  by itself, as it did at 0f04562. That is a real retreat, and it is the price of journal 200. The changelog says so.
- **A swapped address counts as a destroyed disk.** That was not fair; see journal 311.

## Looser than it need be

- `World::recover` declares every lost voter, in clusters of any size. A cluster that wrongly came to need
  `--lost-voter` would pass, unless the check on the number of voters caught it first.
- 475c4e5 also doubled the observations in `the_rebuild_of_a_block_that_was_crowded_is_not_given_up_for_a_slower_replay`,
  with no reason given. The scenario is new in this release.
- A third of the consensus seeds have new addresses and no foreign disk, and the operator may declare lost voters in
  two thirds. The seeds with fixed addresses are as before.
