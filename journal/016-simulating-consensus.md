# 16. Simulating consensus with one paused runtime for each node

Status: current, and extended by 116

## The problem

The guard of [15](015-disks-that-forget.md) changes how Raft counts, around a library whose own fuzzer
has no disk faults. An argument on paper had already been wrong once. The test had to run the real
crate, pause and kill whole nodes, tear writes under redb, and replay from a seed.

## How

Each node gets a tokio runtime of its own with a paused clock, and the world steps them in turn, 5 ms
at a time. Dropping a runtime is a kill, not stepping it is a pause, and stepping it further is a fast
clock. The network and the disk were traits already, so turmoil's sockets and files were not needed.
A seed takes about 0.4 s of one core (32-core Xeon VM, busy).

## How far a seed replays

At first 5 of 8 seeds gave another history on a second run. tokio wakes the watchers of a channel in
random order, and cannot be seeded on a stable build. That reordered the packets of one step, and with
them the network's random draws. The world now sorts each step's packets before it draws. openraft's
own random timeouts are off, and the random ids are only ever compared for equality.

That is nearly enough, but not quite: of 834 seeds run twice, 831 gave the same history and 3 did not
(25508, 26300 and 27572; the test `a_seed_replays_its_history`, which takes the first eight seeds
and every twelfth).

The wake order is the cause. Of 1,000 later seeds run twice (from 40,000), 4 differed; with each runtime
given a fixed `Builder::rng_seed`, none did. That call needs `--cfg tokio_unstable`, which would either
reach the shipped node or cost a second build of everything, so it is not used. If a seed does not fail
again, it is one of those few. Every failure below replayed at the first attempt.

A seed names a run of one version of the code, so the kept seeds drift as the code changes. The
lasting check is a scripted scenario.

## What it found

| seeds | failure | cause |
|---|---|---|
| 67, 738, 797 | commits lost | openraft changed voters in one step; see [15](015-disks-that-forget.md) |
| 1923 | no leader, for good | a removed voter with an uncommitted tail vetoed elections that it could not win |
| 10520, 13387, 13734, 17812, 18425 | an assertion in openraft | before installing a snapshot it cuts the log back to the commit it knows of, which after a restart is far back |
| 29525 | no leader | the leader reported three sound voters while a wiped fourth was still in force, so the test paused a leader that could not be spared |
| a scenario | commits lost | a sole voter's old disk waited 1.2 s for others, no longer than they may wait for a leader |
| a scenario | a replaced voter never retired | it could not find a leader that joined after it left |

A run of 10,000 new seeds (from 20,000) had 29525 as its only failure. We first blamed the test, and gave
it a pause of two seconds; 3,000 more (from 30,000) passed. That was wrong: the protocol trusted the
same report when it let a drained voter leave, and covered the gap with a timer of its own. The leader
now reports every seat as well (`Event::Seats`), and both the pause and the timer are gone.

The assertion is only in debug builds, but it pointed at something worse. That cut was flushed before
the snapshot, so a power cut between the two would have made a good disk forget commits. No seed hit
that window. A cut now reaches the disk only in one flush with what replaces it.

Of 40,000 files with flipped bits or cut short, 17,744 were refused as damaged and the rest opened.
None made redb panic (`STRATUS_SEEDS=4000`, the test `a_voter_starts_whatever_has_been_done_to_its_file`).

## Planted bugs

    git apply tests/planted/stale-disk-votes.patch
    cargo test -p stratus-consensus --test simulation

| patch in `tests/planted/` | of 96 random seeds | tests that fail, of 30 | seen as |
|---|---|---|---|
| `stale-disk-votes` | 66 fail | 12 | lost and forked commands |
| `stale-disk-acknowledges` | 21 fail | 4 | forked commands |
| `voters-change-in-one-step` | none | 2 | `lost: term 2 began with 39 of 67 commands` |
| `forgotten-vote-counts` | none | 1 | openraft is asked to cut committed entries |

Planting them showed two holes in the tests. No random seed caught `stale-disk-acknowledges` until
every run ended by waking a deposed leader next to an old disk. And the scenario for the forgotten
vote passed with its bug planted: it held back the late vote only after that had been sent. Rare races
need a script, and a script needs its planted bug.

## A later soak: the replaced voter comes back

One of 10,000 new seeds (1798787507) ended with no leader. While a lost voter was being replaced by a new
id at the same address, that node came back with an old copy of its first disk. Ballots went only to the
newer id, so the old one, whose vote the outgoing half of the membership needed, was never asked. A
ballot now asks again if an address answers as another member. The seed is kept.
