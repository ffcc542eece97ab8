# 7500. A lease on an expired commit gives way to other work

Status: current; replaces [4100](4100-a-lease-is-never-ended-for-room.md), [5101](5101-room-for-a-lease-is-decided-when-it-is-granted.md) and [6201](6201-a-second-look-at-readers-on-tight-disks.md)

## The problem

On tight disks three promises exclude each other: a pin lasts (P6), retained commits are readable (P58), and no user can stop the forecast (P61). The forecast gave way.
A predictor of its growth refused some leases in advance, and still left four ways for one reader to hold it up. A late forecast is worthless, and a reader has the archive and tags. So P6 is narrowed.

## Room

A span, the expired anchor and inputs that a lease keeps, is no longer reserved, and no quota counts it. So no check of space needs to know of leases. One rule at the end of each entry
ends leases while the reservation and the spans do not fit together (`ledger/data/lease_room.rs`).

| when leases end | verdict |
|---|---|
| whenever the two do not fit | Simplest, but a disk that shrinks for a moment, or a run that has just stopped at an anchor, would end leases for nobody's gain. Scenarios require both to last |
| when the leader sees a refusal | Most refusals are made at the gateway, and never reach it. Each kind of work would need its own retry |
| **in the entry, if some work is about to write** | A run that can advance, a command that adds to the reservation, a drain that can end, or a failed write. The work never waits, and the simulator can check each entry |

Only the last was built. An upload writes before its entry, so its gateway first logs `MakeRoom` if leases are in the way. A batch that its quota then refuses has ended them in vain.
Inputs that a fork keeps too stay reserved, so the ledger counts those that only leases keep across all simulations.

## Time

The leader used to prolong leases through every absence of a node, since that node might have served reads that it could not report. Now a lease lasts 125 s, and a node serves a read only under a renewal of the last 55 s.

The first design counted only the node's own renewals. Every node's first read of every commit would then wait for the log, for up to 60 ms beside a run, and for an election.
So any node's renewal counts, and the pin is one. A node can date it without comparing clocks: each answer of the leader gives the log's length at some time after the request was sent, so all later entries are younger than that request.

A node's first read of a new commit of 16 kB, in ms, on three nodes. Each figure is the median of 120 reads, with a new TLS connection for each, on a busy machine. The builds ran alternately.

| build | pinned at another node | not pinned |
|---|---|---|
| 7741e765 | 10.4, 11.7, 11.7 | 10.5, 12.1, 11.7 |
| this rule | 9.6, 11.6, 10.8 | 9.7, 11.6, 10.5 |

They do not differ beyond the noise. `the_first_read_of_a_pinned_commit_at_a_node_waits_for_no_entry` shows why: such a read is served even at a node that is cut off.

**Cost.** A lease that is not released keeps its commit for twice as long, within the same bound on leased copies. A read after 55 s without any waits for one entry. A node that is cut off serves a pinned commit until 55 s after the last renewal, and no longer for 40 s from the cut.
A replay that nobody waits for is still given up after 67 s.

## Tests

The simulator checks at every entry that a lease ended only on an expired commit, for work, and for lack of room, and that no run is open beside spans that do not fit (`check/leases.rs`).
The audit allows a 410 under a lease only after all disks were full or failing. The four known issues are now in `test_tight_disks.py`. `test_live_leases.py` opens a folder that 7741e765 wrote with such readers.
