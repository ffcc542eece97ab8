# 108. One table of quotas, with a reserve for the forecast

Status: current

**The problem.** A review gave an ordinary token to a careless script, and stopped the cluster in four
ways. Thirty forks of a one-cell simulation copied an 8 MB module into every node's ledger thirty times.
Sixteen requests for empty simulations reserved all the disk, so the administrator could not fork the
forecast. A list of 260,000 readers was parsed on the protocol's thread for every scrape. And 32 slow
bodies from a `read` token held a node's whole upload budget, even after the token was revoked. Each
resource had a bound for the cluster or the node, and none had a bound for a user.

## The design

`Resource` in `crates/ledger/src/quota.rs` lists all that a user can take. Every resource has the same
three levels: a user's limit, a pool that ordinary users share, and the rest, which only administrators
and simulations with a priority above 0 can use. One route sets any limit, and every refusal names it.

**Lasting resources are checked when the command is applied.** A check at the node that takes the request
reads a replica, so twelve forks sent to three nodes at once could all pass it. Nodes check first as well,
but only so that a refused definition is not compiled or logged.

**Resources of one node are semaphores**, taken in the order user, pool, total. A user at the limit then
queues alone. One mutex with counters would be shorter, but it wakes every waiter at each release and can
starve a large request.

**Limits belong to a user, not a token.** Simulations are owned by users, and outlive tokens.

**A run reserves its anchors when it is asked for.** Charging each anchor as it appears would stop a run
hours later, with nobody there to read the reason.

**Only leases that need recomputing count.** Forty readers of the newest commit share one token and hold
hundreds of leases legitimately; the leader already ends those that the disks cannot spare. What costs
other users is a replay.

**Revocation closes connections.** Cancelling the request's future would end an upload or a wait, but not
an answer that is being read a byte at a time, since its handler has returned. The accept loop already
owns every connection, so it compares their tokens with the ledger twice a second. The same table lets it
close the longest idle connection when all 2,048 are taken.

## Wrong guesses

- The first version counted a simulation's parcels again after each batch. That is quadratic in a cycle's
  batches, on every node, and the exempt forecast paid it too. A parcel now adds its own size.
- The check was first put inside `check_room`. That function is also called at the first piece, so a
  simulation was charged twice. A test with a limit of exactly 17 states showed it.
- A simulation was first charged 7 states, what it needs to run. The cluster also reserves 4 for the
  largest replay, which would have come out of the forecast's quarter. It is now charged 11.
- Budgets for bodies and cells were not enough. A JSON listing was counted nowhere, nor was a parsed
  definition that waited for the compiler. Reads also shared the protocol's own intake with the forecast's
  batches, so one read that waited for a replay could turn them away.

## What it does not do

Nothing limits the rate of requests. Two users at their default `upload_bytes` fill the pool for other
ordinary users, since one batch may be half a node's budget. Checking a user's limit visits every
simulation, which exempt simulations never pay for.
