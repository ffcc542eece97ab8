# 114. An empty disk does not widen a quorum

Status: current

## The problem

A, B and C of five voters commit. All stop. A comes back with an old disk, B with an empty one, and C is
slow to boot. A, D and E elected a leader without the commits, and no error was ever shown.

[15](015-disks-that-forget.md) let an empty disk count towards the four voters of a wide quorum, as "the
one bad disk". The consensus document promised one old disk or two empty ones; the guarantees promised
two of which one may be old. The code kept the weaker promise.

## The rule

With unproven voters, a quorum is four of five that have their disks, or a majority beside which every
other disk is empty. In the second case every good disk is in the quorum, so waiting could bring nothing.
Nothing changes for two, three or four voters, where the two rules are the same.

Weakening the guarantees was the other way to make the documents agree. It would have kept a silent loss
to spare a wait for one machine, so it was not built.

## A second loss of the same kind

Working out what else counts as empty found a fork with only one bad disk. A leader of three is paused.
The others replace it, and one of them is retired. The third goes back to an old disk. The leader wakes,
takes the retired node for an empty disk, admits the old one, and commits beside the real leader.

A retired node keeps a marker that says how far the log had got, but only the pre-vote read it. The
ballot and the leader's quorum check now do too (`Answer::Replaced`).

| rule taken out (`tests/planted`) | of 96 seeds, before the simulation drew the sequence | after |
|---|---|---|
| `lost-disk-widens` | none fail | 18 fail |
| `retired-voter-counts-as-lost` | none fail | 56 fail |

The simulation had never made two disks bad at once, because it followed the weaker document.

## The way out

The waiting voters used to say: start an empty node at the missing address. A destroyed virtual
machine's address often cannot be had again. `--lost-voter ID` makes that voter's silence count as an
empty disk, and changes no other rule. It takes the voter's id and not its address, because an id is not
used again: left in a unit file, an address would one day name a healthy voter.
