# 1431. Clients state their version

Status: current. It replaces 833, 963 and 1329.

**Problem.** The client of 0.2.0 makes other ids than later ones, for a table with no id and for the parts of a file. So it could count
again what a later client had sent. Nodes guessed at that client from three headers, searched the simulation's batches for rivals,
and logged the rivals with each batch. A proxy that added a `Content-Type` defeated the guess, and a table of 10 rows counted 20.

That client cannot be changed, and it states nothing about itself. Its requests are those of any program that follows `docs/http.md`.

**Options.**

| option | outcome |
|---|---|
| Better guesses from headers | Tried three times. A proxy can rewrite any of them |
| Require a version on every request | Breaks `curl`, Prometheus and every Zarr reader |
| Require a version on every batch that is sent to `~id` | Safe, but the documents tell programs to use `~id`. Each such program would break, though its own ids do no harm |
| **Require a version for the two forms of id that 0.2.0 makes, at `~id`** | Equally safe. Only a program that uses 32 hexadecimal digits or `name#number` must add a header |

**Decision.** The client sends `Stratus-Client: 3` with every request, and a node refuses a lower version on every route. The
client of bce1a305 counts as version 2, by the agent that it has always named. A batch with no version and an id of those two forms
is refused, whatever the simulation holds. The rule reads only the path and the stated version, so a proxy that drops the header
causes a refusal and never a second count.

A script on 0.2.0 that gives its own ids still works, since every release treats those alike.

**Deleted.** `old_client.rs` with its search of the batch table, the ledger's rivals, and `unless_id` and `unless_prefix`. Those two are now refused
as unknown, so that no program relies on a check that is not made. The client still looks up the ids that 0.2.0 stored.
