# 115. Model-checking the rules for old and empty disks

Status: current

## The problem

The argument on paper for [15](015-disks-that-forget.md) has been wrong three times, and 10,000 random
seeds found only one of the three. A simulation finds what its fault injector thinks of.

## Stateright, not TLA+

A TLA+ specification would be a second copy of the quorum rule, and would need Java in `make test`. The
Stateright model builds real `Report`s and calls the real `Answer::of`, `Answer::to_leader` and
`Tally::has_quorum`. So the planted bugs `lost-disk-widens` and `retired-voter-counts-as-lost`, which
change only the crate, make the model fail. The rest of Raft is written again, in a reduced form that
`model/cluster.rs` lists. Running openraft under the checker was not tried: its state cannot be hashed.

## What it found

The first counterexample was the model's own mistake: it judged a vote by whether its giver was proven
when the ballot closed, not when it voted. The next was real, in ten steps with three voters:

1. A wins term 2 with B's vote. B goes back to an old disk, and A admits it.
2. C stands in term 2, and B, which has forgotten, votes for it.
3. A catches B up. B is proven, so by the documents no disk is bad any more.
4. A's disk is lost. C, B's vote and the empty disk make a quorum, and term 2 has two leaders.

The ballot's second round checked only that B was the same incarnation. It now checks that B still holds
that vote (`Answer::confirm`). Timers make this history very unlikely, since all of it must fit in one
ballot, but timers are not meant to be what makes it safe. The simulation has no scenario for it; the
model and a unit test cover it.

## Keeping it small

With no bound on candidacies or rollbacks, three voters had 6.0 million states, and five did not finish
in a minute. Both are now bounded. A disk goes back only to the lowest term that fits its log, since a
higher one only prevents steps: that took the first row from 2.3 million states to 1.5.

| voters | later terms | candidacies | rollbacks | bad disks at once | states | in |
|---|---|---|---|---|---|---|
| 5, one replaced | 1 | 1 | 1 | one old and one empty | 1.5 million | `make test` |
| 5, one replaced | 1 | 2 | 1 | any two but two old | 8.0 million | `make soak` |
| 5, unchanged | 2 | 3 | 2 | any two but two old | 1.2 million | `make soak` |
| 3, two replaced | 1 | 2 | 2 | one | 2.5 million | `make soak` |
| 3, two replaced | 2 | 2 | 1 | one | 13.0 million | `make soak` |
| 3 to 5 | 1 | 2 | 2 | one | 0.6 million | `make soak` |
| 5 to 3 | 1 | 2 | 2 | one | 1.4 million | `make soak` |

The first row takes 7 s on six threads, and the largest 180 s of one core and 1.5 GB (a busy 32-core
Xeon VM; `cargo test -p stratus-consensus --lib model -- --include-ignored --nocapture`).

## What it does not cover

A second change of membership, a pair's reuse of an id, a sole voter, moved addresses, snapshots,
`--lost-voter`, and liveness. The simulation covers those.
