# An assignment is a batch of cells

Status: current

## The problem

A lab cycles with a forecast model outside Stratus: the analysis goes out, and a forecast comes back as the next
background. There was no way to put a state into a running simulation. The two workarounds were a new simulation in
every cycle, which loses the history, and one observation for each cell, which takes 32 bytes for a value of 4 and
needs a second kind of row in the model.

Assigned values cannot be recomputed. So they need all that batches have: three copies, an id that counts once for
ever, a place in the history, and rules for forks and for retention.

## The options

These were compared on paper, by what each adds to the protocol.

| option | why not |
|---|---|
| replace commit k | A commit never changes. Digests, leases, forks and cached reads all rely on that |
| an iteration of its own, which computes nothing | Iteration numbers would no longer count the model's steps, which breaks lifetimes and a time axis. Fields that are not assigned would still need a step |
| a checkpoint of a hidden simulation | It reuses loading, but the release of blocks, repair and `definition_of` all assume that a state belongs to a visible simulation |
| **an input of iteration k + 1** | chosen |

## The design

An assignment has an `Ack` with a lifetime of 1, in the same batch tables. So resending, `history`, `without=` and
`later_batches` needed no new code. Its pieces are parcels, so repair, drains and the disk reservation needed none either.

Every call of the kernel first replaces the assigned fields in its own input (`transfer/overlay.rs`). Stored blocks and
halos never have assigned values. That matters because halos are gathered before an iteration starts, and an assignment
can still arrive then. An iteration with no assignment pays one lookup in an empty map for each step.

The pieces are equal tiles of the grid, and not the blocks of the plan, because the plan changes and replays use other
plans. So a step fetches its assigned cells over the network, once. A piece is 1 to 64 MiB, chosen so that an assignment has
about 2,048 pieces at most, because every node's ledger lists each piece.

## The first design was not atomic

Loading commits when its last piece arrives, and I meant to copy that. But suppose that a client stores piece 0 and
crashes, and then runs again with another forecast under the same id. Its piece 1 completes the assignment before its piece
0 is refused, and half of each forecast is applied. So a client now confirms the pieces that it has sent by their digest,
and only confirmed pieces count. `tests/planted/assignment-mixes-attempts.patch` plants the first design.

Clients that send one part each confirm only their own parts, so there the id is the user's promise that all the parts
belong together. Loading has the same limit.

An abandoned upload stays until its id is sent again, or until 16 newer ones displace it. Dropping it after some
iterations would never let a slow client finish beside a fast simulation.

## No default id

A batch's default id is a hash of its values. For an assignment that would be wrong: a script that resets a field to zero in
every cycle would do so only once. Without an id, each call is a new assignment.

## Booking ahead

A cohort was the batches with one first iteration. It now also has a lifetime, and the lifetime sorts first, so the live
cohorts are one range for each distinct lifetime. Sorting by the first iteration would make every step walk all the
cohorts of a simulation that keeps its whole history.

A booked batch has a lower sequence than batches that begin before it. Forks already handled that for inherited
batches. Their rule that a longer lifetime revives nothing must spare batches with a lifetime of their own.
