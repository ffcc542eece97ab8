# 1007. Attacks on the fixes of the voters that nobody had staged

Status: current

Area: voters and members

Each was staged on real nodes, by somebody who wrote none of these fixes. Three broke. [973](973-tests-that-fail-without-their-fixes.md) has the tests without their fixes.

| fix | attack | outcome |
|---|---|---|
| [601](601-a-draining-machine-is-still-enrolled.md) | two of five get SIGTERM, and all are killed after 0.3 s to 4.5 s. They restart with as many empty disks as are promised | Seven of nine went on with every commit. At 2.4 s and 2.6 s one node had given up its seat and not left, so four voters with two empty disks waited for `declare-lost`. That is the cost in 601, and a known issue |
| [603](603-the-membership-records-machines.md) | all three voters drain at once onto second nodes of their machines, one of which cannot write a log. A machine is destroyed after 0.3 s to 12 s | No machine was listed with two votes, and no commit was lost |
| [604](604-the-label-of-a-folder.md) | three voters restart. One has lost only its log, and has exchanged addresses with the one that has the newest commits and starts last | Nothing was lost, but they wait for `declare-lost`: a label counts only at its voter's own address. To count it elsewhere loses commits: [1010](1010-a-label-at-another-address.md) |
| [605](605-a-damaged-log-is-never-an-older-one.md) | each of the three flags of redb's header is flipped in two of the three logs that have the last entry | The entry was kept |
| [606](606-a-voter-that-cannot-write-is-passed-over.md) | the voter restarts every 5 s | **Broke**: [1005](1005-a-restart-renewed-the-wait-for-a-voter.md) |
| [607](607-a-drain-ends-without-a-leader.md) | the draining leader or follower is paused for 30 s, or all the others are | It ended with status 0, or with status 3 after 22 s |
| [608](608-a-former-voter-finds-the-leader.md) | the former voter returns at another former voter's address, with a new label, while the cluster is down | It became healthy |
| [609](609-room-for-the-log.md) | the file systems are filled again before each restart | **Broke**: [1004](1004-the-room-was-held-only-once.md) |
| [632](632-a-hung-leader-hands-over.md) | nobody reads any node's log, at its most verbose, and the leader is killed | Commits went on, and SIGINT ended every node |
| [871](871-a-voter-that-is-left-out.md) | the excluded voter leads after all have restarted. It is paused 0.02 s to 0.8 s into its term, and another is rolled back | In 24 trials the other two waited for it, and no confirmed token was lost. A partial append was not forced |
| [875](875-a-disk-that-moves-beside-a-lost-one.md) | two machines really exchange labels, and the first to return gets a new disk | **Broke, and ended the cluster**: [1000](1000-a-new-disk-ended-another-machine.md) |
| [876](876-an-excluded-voter-is-not-ready.md) | a voter returns from a kill or a closed port. The leader or the follower is killed as soon as the status, or its health check, says that it is ready | The remaining two went on in all 24 trials |

The other fixes of the voters had been attacked: 600 in [614](614-an-old-founder-answers-nothing.md), 602 in [611](611-a-declaration-ends-when-it-is-not-needed.md), 604 in [615](615-what-the-simulated-operators-do.md),
[626](626-a-pair-confirms-nothing-on-one-disk.md) and [853](853-a-backup-of-0-2-0-over-its-folders.md), and 617 in [624](624-a-mislaid-folder-during-an-absence.md).
