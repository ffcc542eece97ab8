# 879. A retired voter's marker stalls a restore of 0.2.0

Status: replaced by 1003

Area: voters and members

[1003](1003-a-marker-gives-way-to-silence.md) has since fixed this.

**How it showed.** [873](873-a-later-log-without-a-label.md) foresaw it, and it has now been staged. A node is made a voter after a backup of 0.2.0, and is retired again. The backup is copied over the folders, which are not emptied first, as they should be.
`stratus restore` accepts every folder. The voters then wait for "a newer log", for as long as they call that node and it answers.

**Cause.** A retired voter keeps a marker with the position at which it was retired. The backup has no such file to replace it with, and no label to say so. The marker has no entries, and so no epoch.

**Why it stays.** `stratus restore` sees one folder, and these two look the same to it:

1. The marker is from after the backup. It should go.
2. The marker is in the backup, and one of the former voters in the backup is an old disk that had not caught up. The marker is what keeps that disk from counting the retired node as an empty one, and electing itself on an old membership.

To delete the marker would end a wait in the first and risk commits in the second. To refuse the folder would refuse every sound backup that has a retired voter. Times of files do not help, since a copy may or may not keep them.

**The way out.** Stop that node, empty its folder, put its copy back, and mark it with the same name.

**Test.** The known issue `retired_voter_stalls_a_restore_of_0_2.py`.
