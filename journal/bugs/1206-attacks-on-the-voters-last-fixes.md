# 1206. Attacks on the voters' last fixes

Status: current

Area: voters and members

Somebody who wrote none of these fixes staged each sequence on real nodes.

| fix | attack | outcome |
|---|---|---|
| [1011](1011-a-learner-with-the-newest-log.md) | Its history: a voter drains, a firewall keeps the joint membership from both followers, the next leader reaches only the learner, and is then rolled back | The four nodes went on, with their token. It was not run without the fix |
| [1000](1000-a-new-disk-ended-another-machine.md) | Only the labels are exchanged, and one node returns at once | **Broke**: [1205](1205-a-quick-exchange-of-labels-left-three-voters.md) |
| [1008](1008-a-recruit-waited-for-a-relabelled-voter.md), [1009](1009-a-recruit-took-the-wrong-seat.md) | After that exchange the leader restarts, and X returns empty at a new address. Two more disks are lost | Held, once 1205 let it get that far |
| 1009 | X visits Y's place and goes home. Y returns empty there, and two more disks are lost | Held |
| 1009, [617](617-an-absent-voter.md) | Of three voters, X takes the place of the absent Y, and loses its disk. Y returns in X's place | Held |
| 1009, [872](872-a-log-knows-that-it-was-copied.md) | X is put back from an old copy in Y's place, another disk is emptied, and all restart | Held |
| [1005](1005-a-restart-renewed-the-wait-for-a-voter.md) | The broken voter stays down for 1.5 s at each restart | Held |
| 1005 | A free machine is broken too, and both keep restarting | **Broke**: [1203](1203-two-broken-nodes-took-turns.md) |
| [1001](1001-a-copy-that-is-written-in-place.md) | The file system has no page, or no inode | **Broke, and lost confirmed tokens**: [1202](1202-the-witness-on-a-full-file-system.md) |
| [1002](1002-a-copy-from-before-the-upgrade.md), [1023](1023-an-upgraded-log-is-not-a-restored-one.md) | Both logs of the bare majority have the same mark | **Broke, and lost a confirmed token**: [1200](1200-a-backup-of-0-2-beside-a-voter-that-missed-the-upgrade.md), [1201](1201-two-copies-were-taken-for-a-restore.md) |

1003 and 1010 were only read. Their tests pass with these fixes.
