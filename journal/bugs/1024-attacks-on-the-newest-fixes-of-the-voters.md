# 1024. Attacks on the newest fixes of the voters

Status: current

Area: leaders and links

Somebody who wrote none of these fixes read each for a history that loses a commit or has two leaders. Two broke.

| fix | attack | outcome |
|---|---|---|
| [1000](1000-a-new-disk-ended-another-machine.md) | read only | It takes 875 out and adds no rule |
| [1001](1001-a-copy-that-is-written-in-place.md) | `cp -a` into the existing files, 1.1 s behind, beside a mislaid folder. The lagging voter's folder gets `chown -R`. Once, the copy is first killed five times, 5 ms to 300 ms into its start | The voters waited, and kept the token |
| [1002](1002-a-copy-from-before-the-upgrade.md) | a voter is down at the upgrade from real nodes of 0.2.0, and returns beside a later copy and an empty disk | **Broke, and lost a confirmed token**: [1023](1023-an-upgraded-log-is-not-a-restored-one.md) |
| 1002 | the same with a copy from 0.2.0 | The token is lost with and without 1002. The README's known issue had named only snapshots |
| [1003](1003-a-marker-gives-way-to-silence.md) | real nodes of 0.2.0 write the backup and the later marker. Each folder is marked twice. After the restore the marker's node becomes a voter, and loses its disk as all restart | The restore went on from the backup, and nothing later was lost |
| [1004](1004-the-room-was-held-only-once.md) | the voters start with 10 MiB free, and restart | **Broke**: [1025](1025-the-log-took-the-room-of-its-next-start.md) |
| [1005](1005-a-restart-renewed-the-wait-for-a-voter.md) | read only | It changes only when a node is passed over |
| [1008](1008-a-recruit-waited-for-a-relabelled-voter.md) | read only | A recruit still replaces a voter of its machine, through a joint membership with a ready majority |

One limit of 1001 was found by reading, and not staged. On a file system with no free page `raft.stamp` cannot be replaced, so a copy in place from that time looks like a snapshot, whatever its age.

The tests that these fixes changed were read again. The four planted patches make the same mutations, and the cases of `test_voters.py` that existed before do and check what they did.
