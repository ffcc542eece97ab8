# 120. Replacing old failing seeds with scenarios and planted bugs

Status: current

**Problem.** `tests/seeds.rs` reran 72 seeds that had once failed. Any change to the protocol shifts every later
event, so a seed soon has another history. With the fixes for seeds 5765 and 102755 undone, every test of the
simulator still passed. The list was 72 more random runs that looked like regression tests.

**Decision.** The list is gone. Each distinct bug of [entry 22](022-simulating-the-protocol.md) has a test that builds
its situation by hand, and a patch in `tests/planted` that undoes the fix and names that test. `make planted` shows
that each is caught. `tests/test_planted.py` fails when a patch no longer applies.

Recording each failing history and replaying it was the alternative. A history holds messages, so it would go stale
with the wire format, and it would not say what it tests.

| seed | planted bug | its test |
|---|---|---|
| 20 | `deaf-node-given-work` | existed |
| 40 | `leaders-hand-over-for-ever` | existed |
| 53 | `drained-node-never-exits` | existed |
| 189 | `fork-of-a-leased-commit` | existed |
| 245 | `lost-lease-awaited-for-ever` | existed |
| 2032 | `starved-node-keeps-its-work`, `starved-shard-counts-twice` | existed |
| 3009 | `down-node-never-called` | existed |
| 3162 | `piece-loaded-with-two-copies` | new, in `loading.rs` |
| 3303 | `superblock-read-from-two-copies` | existed, in the store |
| 4938 | `slow-flush-unnoticed` | existed |
| 4938 | `hung-disk-unnoticed` | new, in `faults.rs` |
| 5579 | `voter-leaves-with-its-vote` | existed |
| 5765 | `absent-nodes-compared-by-count` | new, in `takeovers.rs` |
| 7090 | `initial-state-on-two-copies` | new, in `loading.rs` |
| 26690 | `fork-before-its-copies` | existed |
| 102755 | `replay-waits-for-a-cut-off-holder` | new, in `takeovers.rs` |
| 1798793058832666 | `removed-taken-for-drained` | existed |

By the history, the other seeds were repeats of these bugs or mistakes of the simulator itself. They were not traced
one by one. The patches for 40, 53 and 5579 remove the whole rule, because the code that first had the bug is gone.

**A surprise.** The scenario written for the hung disk passed with its fix undone: the detection of slow flushes
moves the work away too. Only the rebuilding of that disk's copies depends on the fix, and the new test requires it.
