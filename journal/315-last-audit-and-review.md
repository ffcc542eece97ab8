# 315. The last audit of 0.2, and a second review of changed fault tests

Status: current

Somebody who wrote none of the code repeated the audit, and read the changes to fault tests that
[312](312-review-of-changed-fault-tests.md) did not cover.

## The audit

The promises are the seven of `docs/guarantees.md`: commits on two machines, whole commits with the reference's bits,
each transition once, durable batches, progress or refusal, catching up first, and late requests that undo nothing. The audit
has a check for each, and for forks, failures, tokens, leases, drains, plans and errors. Each run had six cores.

| commit | `make audit ARGS=` | requests | batches | commits | faults | violations |
|---|---|---|---|---|---|---|
| e9d5464 | `--seed 148017 --duration-s 300` | 43,565 | 5,207 | 6,349 | 36 | 0 |
| e9d5464 | `--seed 148018 --duration-s 1 --scenario storm --nodes 12 --faults join_during_crash` | 5,271 | 731 | 425 | 1 | 0 |
| 3d06b12 | `--seed 148019 --duration-s 160 --faults`, with the 17 faults that the first run had not drawn | 21,887 | 2,953 | 4,001 | 22 | 0 |
| 28de937 | `--seed 887287 --duration-s 180` | 28,974 | 3,972 | 4,735 | 23 | 0 |
| c7d26b1 | `--seed 887288 --duration-s 50` | 9,157 | 1,066 | 1,319 | 9 | 0 |

The audit does not check the bound on memory, quotas or pacing, and its load is too small to make a run wait for memory.
It kills processes, so it cannot see a missing flush; `tests/power_cut` does. It never gives `--lost-voter`.

## Weaker than before

| commit | change | outcome |
|---|---|---|
| 6415c72 | the consensus simulation removes `--lost-voter` before it restores a copy made just after the declaration | seed 20138 had two leaders, and passed only because of this change. c7d26b1 restores the fault exactly. **The defect is open** (journal 320), so a soak can fail on it |
| 21c2bb5 | nothing required that a 13th node gets blocks | restored for states of 256 KiB a node, which is half of the soak's runs on 12 nodes. The second run above passes it |
| 21c2bb5 | a wait for progress or repair may take 180 s, not 120 s | open. The wait needs ten commits, not three, under a heavier load. The longest in the first run took 13 s |
| 61e91f4 | while disks are full, any request may get 507, where only a batch could | open. A read of the newest commit must still succeed then, but may be repeated |
| fd0b351 | the test that descriptions are charged as responses is gone with its setting | open. The charge remains, and only the limiter's own tests cover it. So it is with a forecast's exemption from the limits on uploads and decoders |
| fd0b351 | the test of the disk quota allows two more states, and an equality became a range | the records of expired commits are now charged. Every refusal is still required |
| a627105 | mutated modules: 600 for each of nine models, not 2,000 for each of four | fewer cases, but each is now run as well as planned, and a fuzzer was added |

## As strict, or stricter

| commit | why it stands |
|---|---|
| 61e91f4, 21c2bb5 | apart from the rows above, each of the old rig's faults and rules has a counterpart |
| b50998e | old disks are mixed with swapped addresses again. The system now waits for `--lost-voter` in one more case (journal 311) |
| 8f2a2d5 | the simulated operator had declared sound voters lost, which no promise covers. The faults and checks are the same, and it empties a foreign folder only when the cluster has not settled in 20 s |
| 88e34db, a82b8bf, ddf23c2, 3690ebd, e5df389 | new scenarios; only a pair may use `--lost-voter`; both sizes of crowd run. 26d74f8 changes only comments |
| 8a9c22b | 507 for a piece is the documented response, is accepted only while every disk is 1 MB, and has a mutation |
| 237d2e9 | it changes only the fault-free record from which mutations are made. The load under faults draws as before |
| 1cd9de0, 376951e | the costly model needs a loop to reach the sandbox, and must still fail. Slow bodies meet a limit of 8, not 16, and the boundary is still exact |
| 2398322, afd35a8, d510819 | they add relays, slow links and senders to the random seeds, and no check is relaxed. New draws change each seed's history |
| fd0b351 (simulator) | the check of late requests follows another limit, in the same way |
| 7057013 | a new scenario without faults got twice the disk. The rule that it guards against would divide that disk by 21 |
| 7f67797 | the deleted tests were those of deleted folds. The remaining fold is compared with single values, and with the fast path |
| 3ec8f9f | the test's model of costs follows the refitted one, and its limits are the same |
| ded350d, d8e75a8, 9437269 | 21 doubtful templates must now compile. Two forms went back to doubtful: `round` and `~` of a number that is NumPy's on one path only. Both were doubtful or absent before, `docs/models.md` lists them, and a wrong answer still fails |

## Limits that were added to the guarantees

In two cases one machine's disk counts as two: an old copy that starts with `--lost-voter` still on (journal 320), and a
machine that has two votes while several voters are replaced (journal 321). Only `docs/consensus.md` said so, until c7d26b1.
Both were written down after they were found, and both narrow the promise. They are defects to fix.
