# 1430. The archive and the rescue are switched off

Status: replaced by 1640

**Problem.** The archive, its restore and the rescue came back with the rest of c66de0be. They pass their own tests. But a trial
from outside, on that commit, lost data in ways that the tests do not stage:

- Two clusters that set one empty archive together both succeed, and a restore finds the work of only one.
- A replaced cluster that boots again takes the archive back from its successor.
- A mistaken `delete` leaves the catalog within seconds, so it cannot be restored.
- One flipped bit in the newest state refuses the whole restore, though older states would give the same bits.
- Moving the archive after a restore drops every tag.
- An upload of over 30 s never ends. Buckets with Object Lock, with cold objects or with no deletion stall or are refused.

**Options.**

| option | cost |
|---|---|
| Release them with warnings | A lab would trust a backup that can lose its data |
| Leave them in the history | They share the ledger's types and commands with the other features, so a second merge would change the stored format again |
| A Cargo feature | A second build of the node in CI, and the tested program would not be the shipped one |
| **An environment variable** | The code ships, but cannot be reached by accident |

**Decision.** Without `STRATUS_UNRELEASED=1`, a node registers none of the nine routes, runs no archiver and has no metric for it
(`crates/http/src/unreleased.rs`). Only those routes can set an archive or order a rescue. `docs/archive.md`, the alert on the
archive's lag and the unit of the cycling service are in c66de0be.

**Closed now.** These features were written before the rules on revoked tokens and on calls.

- `Handle::request` and `Cluster::ask` made a request in nobody's name. Both are deleted, so each route passes its caller,
  with the token, the call and the quota. That covers assignments, probes, restores, recalls and the deletion of recalled copies.
- The rescue's orders do not go through the log, so they check the token again, as `declare-lost` does.
- A restore grants the catalog's tokens only when it gives the cluster the archive. Repeating it used to bring back revoked tokens.

**Still open, behind the switch.**

- The beginning of a restore is several commands, and only the first is the client's call. If the node stops between them, a repeat
  does not grant the remaining tokens. Two attempts that overlap can both grant them. It should be one command of the ledger.
- `admit` in `crates/archive/src/node.rs` takes its memory after 10 s even from a full pool, and a loader adds its reader's
  buffer unconditionally. Waiting for ever is no fix, since a busy cluster would then never free its disks. The archive needs a share of the pool.
- The shipped systemd unit lets a node write only its own folder, so a folder archive needs another `ReadWritePaths`.
