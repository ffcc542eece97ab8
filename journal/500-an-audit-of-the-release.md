# 500. An outside audit of 0.2.0, where its newest features meet

Status: current

Somebody who wrote none of the code listed the promises, read for places where two mechanisms meet, and staged each sequence on real nodes.
Then the recorded audit was repeated on the release's engine.

## The promises

The recorded audit checks the first seven of `docs/guarantees.md`, and [430](430-audit-on-separate-machines.md) lists those of the new features. The staging was about these:

1. With an archive, an expired commit is read and forked like any other.
2. A fork has its parent's probes, and exactly the batches that the documented rules give it. Repeating the call gives the same fork.
3. A run with a stop rule computes nothing if the newest commit meets the rule.
4. An export appears complete or not at all, and is the commit that was asked for.
5. The cycling service may be killed at any moment, and goes on when it is started again.
6. Threads may share clusters and simulations.
7. An assignment is durable, and whole or absent. A declaration of loss loses nothing.

## The violations

Each has a test that failed on the code as it was. None gave a wrong cell in the cluster, but the first two could leave wrong cells in an export.

| promise | sequence | what happened | the fix |
|---|---|---|---|
| 4 | interrupt an export that overwrites another | The old folder was partly deleted, and **read as zeros with no error** | The old folder is renamed first |
| 4, 5 | cut the power just after an export | The folder got its name before any file was flushed. A restarted service would accept it by its digest. We checked the order of the flushes, and cut no power | Flush, then rename |
| 4 | export commit 1, and then commit 2 with the same cells, to one path | The call succeeded, and the folder kept the first iteration and time | The iteration is compared too |
| 1, 2 | add a probe, and fork a commit that was archived before that | **The fork lacked the probe**, so it recorded nothing there | A fork takes the original's probes. The temporary copy has none |
| 1 | fork an expired commit `without` a batch that begins after it | `NotFoundError` | Ids are looked up in the original |
| 1 | make a lazy series, run on until it expires, and load it | `ExpiredError`, although the archive had it | The series looks at the status when it is loaded |
| 2 | fork, change either retention or the readers, and repeat the call | `ConflictError` | Neither is compared |
| 3 | restore a simulation whose last commit is an anchor that meets the rule | One more iteration was computed | A restored first commit counts |
| 5 | start the service with `--reader`, run `stratus readers`, and restart it | It failed at every start. The unit in `deploy/` and the guide do just this | `--reader` applies to a new simulation only |
| 5 | remove `taken/` or `rejected/` | The service ended | It makes them again |
| 6 | two threads compile models with vectors, under Python 3.11 | `SystemError`, because NumPy parsed a type with `ast` | The compiler makes types without parsing |

**Two of our fixes were wrong at first**, and the staging below found both. A fork excluded the sequence of the later batch that it left out, and then gave that
sequence to a batch of its own, which its history hid. And a service that was killed just after a rename left an empty `.partial` folder for good. Both have tests.

## What held

- Four threads made 4,209 random calls on clusters of three or five nodes with an archive, through 147 kills, pauses and emptied disks, and 10 restores on a new cluster. The calls mixed
  bookings, assignments in shares, resent ids, `cancel`, tags, retentions, probes, diagnostics and series. There were 409 calls of `fork`, and 60 forks of expired commits, with other lifetimes, substeps and
  seeds. Every digest, read, reading and list of batches equalled the reference. This was a script for one use, before the last fixes of the release.
- The service was killed after each of the 22 steps of two cycles, and started again. No file, cycle or export was skipped or repeated.
- A pair lost one disk and then the other, with `declare-lost` each time. Five nodes lost two disks three times, under a fork whose parent was deleted. Both held half an
  assignment throughout, completed it afterwards, and gave the reference's bits.

We guessed wrongly that cached totals could outlive a change of the global sums, that a series could exceed a user's limit on leases, and that a restore could miss a batch that was booked far ahead.

## The recorded audit

All runs are of a7ceb367, on six cores of a busy machine. Each drew its own seed, and was run once.

| `make audit ARGS=` | seed | requests | batches | commits | faults | checks | violations |
|---|---|---|---|---|---|---|---|
| none | 900015 | 47,476 | 6,768 | 6,106 | 19 | 165,263 | 0 |
| `--scenario experiments --duration-s 270` | 503297 | 37,310 | 4,640 | 3,888 | 17 | 119,054 | 0 |
| `--scenario families --duration-s 130` | 393466 | 24,406 | 2,523 | 1,826 | 10 | 67,134 | 0 |
| `--scenario storm --duration-s 130` | 961672 | 16,361 | 2,614 | 1,494 | 4 | 55,551 | 0 |
| `--scenario tight --duration-s 130` | 33222 | 12,019 | 1,562 | 1,073 | 16 | 37,124 | 0 |

The scenarios `leases` and `large` were not run. The recorded audit uses no archive, export or cycling service, and cuts no power. Its load never makes a run wait for memory.

## What is left

These are from reading only.

- A restored fork has lost the options that made it, so repeating its `fork` call is a `ConflictError`. Open it by name.
- The check of a batch against the cluster's memory looks only at its first iteration. Booked batches that overlap later can pass it.
- The shares of an assignment are not compared for their `at`. The last share decides.
