# 215. A change carries its caller's sequence number

Status: current

**Problem.** The client sends a slow request to a second node and takes the first answer. The first copy
can still be applied. With one node's packets delayed by 0.6 s, `untag` and then `tag` ended with no tag, and the
commit expired. With one path from the client delayed by 1.5 s, `set_retention(0)` undid a later
`set_retention(None)`. Every command was idempotent, but that only makes an *immediate* repeat harmless.

Two commands had guards of their own. `SetRetention` carried the index that its node had seen, which is too late if
the delay is before the node. A revoked token stayed in the ledger for ever, so that a late grant could not restore it.

## Options

Only the last was built. The others fail on a sequence of calls that can be written down.

| option | why not |
|---|---|
| close the connection of a losing copy, as before | the request arrives before the close, or is already on its way to the leader |
| a generation on each tag, retention and goal, with compare-and-set | needs a tombstone for every removed tag, name and token, and a read before each change. Two clients' independent changes conflict, and a duplicate cannot tell its own success from a conflict |
| a random idempotency key for each call | stops duplicates, but not a call that was given up and arrives after its caller's next call. The table grows with calls and not with callers |
| a deadline in each request | safety would depend on clocks, which may jump |
| sessions that are registered first, as in Raft | a second route, and one more entry of the log for every short-lived client |
| **sessions with no registration, guarded by a log index** | chosen |

A change carries `(caller, sequence, after)`. The ledger keeps the newest sequence and outcome of 1,024 callers. When
it evicts a caller, it records the index of that caller's last call. Every copy of that call and of earlier ones has a
lower `after`, so the ledger refuses them without knowing the caller. A client learns a newer index from that same
refusal. So the usual call costs no additional round trip, and the first after an eviction costs one.

A node makes up an identity for a request that has none, because it may itself propose the request twice. So a plain
HTTP client that waits for each answer is safe with no header. In Python each thread is a caller, whichever
connection it uses: a caller for each connection would not order `connect(...).untag` before `connect(...).tag`.

Both earlier guards are deleted.

## What a first design missed

- **Answers that never reach the log.** `create` finds an existing simulation, or a conflict, from the node's own
  ledger. A late copy could then create a simulation after another client had deleted it. Now the node logs `Resume`
  or `Refuse`. Refusals by the HTTP layer (400, 403, 404) are still not logged, and docs/http.md says so.
- **A secret for each attempt.** A duplicate grant gets the recorded success, but its node has made another secret. The
  node now checks that the ledger has its secret, and otherwise answers 409.
- **Replayed errors are old.** The simulator judged each reply against the ledger at the start of that *attempt*. A
  recorded outcome is judged against the start of the *call*.

## Why the simulation had not found it

It did log commands twice, and late. But each tag had a new name, no client changed a retention, and no checker
looked at tags or goals. Now `check/changes.rs` requires an open call for everything that an entry changes. One client
sets and unsets the same few things, and the fault `LateRequests` replays recent attempts.

With the identity dropped from one kind of command, this is the first seed that fails, in
`cargo run --profile soak -p stratus-simulator -- --from 0 --seeds 2000` at eb3d4ec:

| dropped from | seed |
|---|---|
| `set_retention` | 11 |
| create | 13 |
| `untag` | 29 |
| `tag` | 45 |
| `cancel` | 45 |
| grant | 45 |
| limits | 91 |
| fork | 125 |
| `run` | 134 |

Without the comparison of sequence numbers it is seed 11. Drains, removals and `clear_failure` take the same path, but
that checker does not watch them.
