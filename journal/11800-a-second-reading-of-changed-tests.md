# 11800. A second reading of changed tests

Status: current

Several fixes in 0.3.1 changed a rule, and with it an existing test. Someone who wrote none of them compared each test with that of 0.3.0, and asked whether it is as strict under the new rule. The verdicts come from reading the changes, not from planting bugs.

| test | change | verdict |
|---|---|---|
| `tests/service/test_disaster.py` | gives `--max-age 1d` | As strict. A day was the default, and the feed's files are up to an hour late. The new default is tested in `test_blame.py`, but not through a restore |
| `tests/cluster/test_generated_scripts.py` | a refused rerun may finish a tag that a kill left half changed | **Looser than the rule needs.** See below |
| `tests/cluster/test_revocation.py` | with no leader, the service admits no token | As strict. The rule is reversed, and both tokens must get an `UnavailableError` |
| `tests/cluster/test_batch_ids.py` | an old client gets 426, not 409 | As strict: one exact status, the word "upgrade", and no row counted. The deleted tests were of default ids, which are gone. `test_equal_tables.py` tests the rule that replaces them |
| `tests/cluster/test_time_axis.py` | waits until the oldest commit is 150 before it expects an `ExpiredError` | As strict about what expires, and it now names the boundary. It no longer needs expiry to be over when `run` returns |
| `tests/cluster/test_lost_disks.py` | if a machine has left, loses one disk instead of skipping | Stricter. That case checked nothing, the other still loses two disks, and no drained node may remain a member |
| `two_rooms.rs` | expiry waits until the lost room is removed | As strict. It requires both that nothing expires before the removal, and that anchors expire after it |
| `racks.rs` | reaches partial labels by restarts, since a new cluster with them takes no simulation | As strict, with the same assertions. The new `should_panic` scenario records a known issue, and proves no fix |
| `traffic.rs` | a helper takes the number of parcels and the flush time | As strict. The old scenarios pass their old numbers. The new one runs on one seed |

## The generated scripts

Excusing a half-changed tag is right, because the rerun repeats that call before it reaches the refused one. But the test excuses more:

- The name stays excused in all later runs, even after one has finished the call.
- The tag may then have any value, or none, and not only what the call would leave.
- It is excused also if the kill came before the call changed anything, or if the call is a single `tag(move=True)`.

Other tags, and runs that are not refused, are still compared exactly. This has not been tightened.

## The audit's checkers

A cancel now moves waiting input to the iteration after the newest commit. The checkers first allowed too much: in `owner_checks.py`, any cancel at any time excused any lower iteration, and a history could replace a batch's id. In `family_checks.py`, the new iteration did not have to match a cancel.

Now a batch keeps its id, moves at most once, and moves only if a cancel can have come between the batch and the response that shows the move:

| the cancel | where the batch may begin |
|---|---|
| got a response | at its `committed + 1` |
| got a response, but a family's earlier request to run got none and may have arrived late | there or earlier, but after every commit that was seen before |
| got no response | after every commit that was seen before. For an owner, a cancel that a later call had already ended excuses nothing |

`tests/audit/test_moved_batches.py` tries fair and unfair moves on both checkers. There was no false alarm in two audits of 70 s with faults, in which 4 batches of families moved, nor in a run of owners that cancelled straight after each batch, in which 9 moved.

A failure excuses no move, since these models are sound and a failure is itself a violation. Neither checker allows a move that stops part of the way for lack of memory, so a workload with batches that large would need that case. An owner's batch may stay where it was after a cancel, but a family's must move.
