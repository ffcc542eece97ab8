# 1204. The voters' losses, read again

Status: current

Area: voters and members

Each argument that no fix is possible was read for a hole, with a wait allowed in place of a loss. Those about copies had one: [1200](1200-a-backup-of-0-2-beside-a-voter-that-missed-the-upgrade.md) and [1201](1201-two-copies-were-taken-for-a-restore.md). These stay.

| known issue | the only rules that would end it | what they break |
|---|---|---|
| a snapshot, a lagging voter, and an empty folder in the third one's place | wait whenever a bare majority with a restarted voter is beside an empty disk | P42, for every cluster of three that has a power cut and loses one disk |
| a snapshot from three voters, beside an empty disk | the same, since those three cannot know that there are five | the same |
| an empty disk under a down voter's label, and then two more lost disks | let the recruit replace both voters, or neither. Four or six voters then wait for `declare-lost`, where five refuse to go on | P50, whenever a disk is replaced while another voter is down. Two more lost disks would then need an operator, which they do not today |

A copy carries a mark, so a wait for it falls only on a cluster whose folders have just been copied or upgraded. A snapshot carries none, so a wait for it would fall on every restart.
The original of a folder that was moved by copying is a snapshot in this sense: nothing was ever written to it that could show its age. On real nodes it loses a token in the first sequence, and the README now says so.

A record outside the folders, on the machine of the empty one, could show a mistaken `--dir` while the real folder is still at its path. It could not show a folder that was moved or is not mounted, nor help in the second row, where the disk is really gone. It was not built.

In the third row nothing is forgotten silently: the voters refuse to go on, and say why.
