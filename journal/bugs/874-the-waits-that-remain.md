# 874. The waits of the voters that remain, and why

Status: current

Area: voters and members

Each known issue of the voters was examined again. [872](872-a-log-knows-that-it-was-copied.md) has the two that lose commits. The others are waits.
[610](610-limits-that-cannot-be-removed.md) and [624](624-a-mislaid-folder-during-an-absence.md) give the histories for a silent voter, two restarts, exchanged addresses and a restarted pair.
They still hold: an old disk in them may be a snapshot, which 872 cannot see. This entry gives those that were missing. In each pair the running nodes hold and hear the same, and going on is wrong in the second.

## A restarted pair, and a former disk

B was once refilled on a new folder, and its former folder still exists.

1. Both restart, B on its former folder.
2. The pair grew to five and committed. A starts from a snapshot made before that, and B with a mistaken `--dir` that names its former folder. The others are slow to start.

[852](852-a-pair-and-a-former-disk.md) took the second for two old disks. But a mistaken `--dir` counts as an empty disk, whatever it names, so five voters must survive it. B's own folder is intact,
and waiting loses nothing.

## Four voters with two empty folders

A and B answer with their disks, C and D with empty folders, and A has restarted.

1. The folders of C and D were emptied.
2. B was cut off or down. A, C and D replaced B, C and D by four other machines, and the five committed. C and D drained, so their folders were rightly discarded, and new nodes start there. A starts from a snapshot made before all that. The others cannot be reached.

The second has one bad disk among five voters. So A and B wait.

**That does not cover two survivors that have both kept running.** They have every commit between them, and no history forbids going on. Acknowledging for C would put commits on two disks of four voters,
which is the bug of [870](870-a-pair-names-a-successor.md). Its cure would need both survivors to store the new membership before either acts on it, since B, C and D are a quorum without A.
We did not build that. Four voters exist only while a fifth machine is down or a drain ends, and one command ends the wait.

## A voter behind a refusing firewall

C is recorded as absent. B and C run, and calls to A are refused.

1. A has stopped.
2. A runs behind the firewall now, and is proven. If B and C commit, and B is then restored from an old copy while C is silent, A and B are a quorum by rule 11, and neither has those commits.

So either B and C wait here, or rule 11 goes, and with it every restart beside a voter that has stopped ([617](617-an-absent-voter.md)). A refusal looks the same from a firewall and from a machine whose process
has ended, so C cannot be spared in the first place. The stopped process is far more common, and the rule stays.

## A drain beside a machine that is down

Four machines have three voters. The fourth is down, and a voter drains.

1. The fourth never returns, and the drain is promised to end.
2. After the drain, one of the two remaining voters is destroyed, and the fourth returns.

In the second, two of three enrolled machines work, so commits are promised with no operator. But the drain has left a pair, since a machine that is down cannot be given the log, and a pair's survivor cannot tell
a destroyed partner from one that is cut off. With six machines the same step leaves five that do not survive two lost disks ([615](615-what-the-simulated-operators-do.md)).
Only the operator knows which history it is, and says so by starting or removing the machine.

## A moved node whose members have left

The node has no address of any member, and no member has the node's. No message can be sent in either direction, so no rule of the protocol can help.
It would take a broadcast or a directory, and the network need have neither.

## A new machine, and a removed one

A promise to survive two lost disks needs three copies of the log. Until a new machine has been sent the log, or a removed voter's successor has, there are fewer, and the two lost disks may be all that hold a commit.
No rule can make the copy sooner than it can be sent. `stratus status` shows when it is there.
