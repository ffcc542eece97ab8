# 4100. A lease is never ended for room

Status: replaced by [7500](7500-a-lease-gives-way.md)

## The problem

A span is an expired anchor with its inputs, and cannot be recomputed. Spans could take a quarter of the unreserved disk, and leases ended beyond that (K46, [3609](bugs/3609-a-lease-ends-on-tight-disks.md)).
On disks with no room for one more anchor, three wishes exclude each other: a pin is granted, it holds, and the run passes its next anchor.

## Options

| option | what gives way | verdict |
|---|---|---|
| keep only the commit's two copies | the lease, after two faults or once the run needs the room | It only moves the loss |
| reserve the span when the commit is pinned, or refuse the pin | reads | `sim.read` always pins, so full disks would serve no retained commit (P58) |
| reserve one span for every simulation | admission | Three more states each, for a rare case. A second span and the inputs are still unbounded |
| **reserve a span once it exists, and let new work wait** | runs and batches | Nothing is lost, and the wait ends a minute after the last read |

None of the others was built.

## The rules

- A head waits *at* its anchor, and not before it. It then uses none of the four states that are reserved for its iterations, so the newest span fits there. The reservation so stays within the disks, and other simulations go on.
- The quarter now limits what ordinary users can add. Beyond it, one who keeps three spans of a simulation gets no further lease on it. Two are always allowed, since `state = sim.read()` in a loop holds the old lease while it takes the new.
- Spans beyond the quarter count against the users' pool, and an ordinary run that keeps spans waits while that is full. Otherwise leases on users' runs could take the forecast's reserve.

**Cost.** If the disks have no room for what a reader's leases keep, that reader holds up the run for as long as they go on reading, even the forecast's. The status names the user, whose token can be revoked.
With readers who never release their leases, such a run passes about one anchor a minute. A span that appears while later iterations are already open can overdraw the reservation until its lease ends.

## Tests

`a_lease_ends_with_its_retention_if_there_is_no_room_for_its_anchor` required the bug. Its disks are again a case of four scenarios of `leases.rs`, as two of them had before 1490, and
the test of broken chains no longer renews its lease (K71). The audit no longer allows a 410 after full disks.
