# 8802. A rehearsal called a half-written manifest damage

Status: current

Area: the archive

**Who found it.** CI, in the audit's `restore_elsewhere`. Harm: a false alarm. Promise: P82.

**How it showed.** All nodes were killed, the archive was restored with `--read-only`, and `verify` said that the last manifest's second copy was missing.

**Cause.** The writer had been killed between the two copies. A restore that takes the archive finishes that manifest, but a rehearsal may write nothing.
Writing the copies in a fixed order would not help: one copy alone then means either an interrupted write or a loss.

**The rule.** A missing file is damage only if something shows that its writing had finished, and it is still needed. Whoever takes over an unfinished file finishes it.

| file with two copies | what shows that both were written | what was wrong |
|---|---|---|
| batch, chunk, probe, definition | its manifest | reported if `prune` deleted it during the step. A later step could also go on at the wrong item, and call a digest wrong |
| the last manifest | its count, or the cluster's own ledger | reported in a rehearsal. Never finished if it ended a branch that a ledger lacked |
| count | an earlier manifest of its author, or the own ledger | reported in a rehearsal, after an author's first manifest |
| page | its index | a segment's last page with one copy was taken for finished |
| index | the own ledger | reported while it was being written, and never finished after a restore |
| catalog | the marker | reported if `prune` deleted it during the step |
| deletion record | nothing | reported if `prune` deleted both copies during the step |
| owner, marker | the marker; the archive's being set | nothing |

**Tests.** `tests/archive/test_interruptions.py` tries every cut of the last manifest and its count, and holds a verification while `prune` runs. `test_index.py` cuts an index.
No test cuts a branch's last manifest or a segment's last page.
