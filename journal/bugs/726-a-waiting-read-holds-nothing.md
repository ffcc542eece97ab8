# 726. A read that waited for a replay blocked every read at its node

Status: current

Area: security and limits

**How it showed.** While one user's read of 32 MiB waited, nodes of 256 MiB served no read of the forecast, and refused another user's batch.

**Cause.** The read reserved its answer before the wait, both in the protocol and in the HTTP layer.

**Fix.** The protocol reserves once the commit is on disk. The HTTP layer asks with `TryRead`, which does not wait for a replay. If one is needed,
it gives its permit back, waits with `Replay`, and asks again.

**Test.** `a_read_that_waits_for_a_replay_keeps_no_other_read_waiting`. The scenario with a node that is full of reads now fills it with a read of a
stored commit, since a waiting read no longer does.

**Cost.** None that was seen.
