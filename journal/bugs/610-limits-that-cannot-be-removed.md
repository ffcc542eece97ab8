# 610. The limits of the voters that cannot be removed

Status: current

Area: voters and members

[872](872-a-log-knows-that-it-was-copied.md) narrows the two that lose commits, and [874](874-the-waits-that-remain.md) adds the histories that are missing here.

Each limit below has two histories in which the running nodes hold and hear the same. Going on is right in the first, and loses
confirmed commits in the second. A, B and C are the voters. Each but the last section has a script among the known issues.

## An empty folder at a moved voter's former address

This was narrowed. The folder now counts as the voter's loss only if it is also on the voter's machine
(`an_empty_folder_on_another_machine_does_not_help_an_old_disk_to_lead`). The cost is that a replacement machine with another label may need `declare-lost`.

1. All restart, and C's folder has been emptied.
2. B lags, and A and C commit. All restart: A from an old copy, C at a new address that nobody can reach yet, and a new node on C's machine at C's former address.

Waiting in both would make every empty disk need an operator after a power cut. So the second counts as two bad disks.

## An emptied folder and exchanged addresses

A never restarts. It hears B at C's address, and an empty folder of C's machine at B's address.

1. C's folder was emptied, and B and C have exchanged addresses.
2. A was cut off, and B and C committed. B was started from an old copy, at C's address. C is down with its disk, and a second node of C's machine has taken B's address.

The second has one bad disk, so A waits for `declare-lost`. `an_empty_folder_at_a_moved_voters_address_does_not_stand_for_a_third_voter` stages it.

## An old copy from when there were three voters

1. The cluster has three voters. All restart, and B's folder has been emptied.
2. C went down, was replaced, and the cluster grew to five and committed. A starts from a copy made before that, B with an empty folder, and C with its own. The others are slow to start.

The first is one bad disk of three, and must go on. So the second must count against the three.

## Half of the voters are empty

[604](604-the-label-of-a-folder.md) removed this for a pair whose survivor has not restarted. Otherwise:

1. A pair restarts, and B's folder has been emptied.
2. The pair grew to five and committed. A starts from a copy made before that, and B with an empty folder. The others are slow to start.

The second is within the limits of five voters, so A waits. Four voters with two empty folders are not a majority either, and one of the other two may be a
voter that was cut off while the rest changed the membership. We built no rule for them.

## A restarted voter does not complete a bare majority

1. C is down, and B restarts.
2. A was cut off, and B and C committed. C is down, and B restarts from an old copy.

The second has one bad disk, so A and B wait for C.

[617](617-an-absent-voter.md) removes this limit, and that of the exchanged addresses, if C's process ended while A and B still worked together.
They stay if C is only silent, or stopped together with B, or if A and B restart together ([624](624-a-mislaid-folder-during-an-absence.md)).

## A new machine, and a removed one

A new machine protects nothing until the log has been copied to it, and the status shows when that is. The disk of a removed voter is not read again,
so the entries on it have one copy fewer until it is replaced. No rule can change either.
