# 3600. A lack of room evicts a leased commit, and its lease goes on

Status: current

## The problem

A leased commit keeps its chain, which the leader must charge at up to 13 raw states, since it does not know the records' sizes. It ended the leases that did not fit that estimate,
and all of them when a run had no working disks. Readers so lost pinned commits with 5% to 13% of the disks used ([3601](bugs/3601-leases-ended-on-empty-disks.md)).

## Options

| option | verdict |
|---|---|
| measure the chains' real sizes, and tell failing disks from full ones | Not built. It moves the threshold, and a wrong figure still loses a commit |
| let a lease without copies hold back the oldest anchor | Not built. It keeps an anchor for every 50 iterations ([1490](1490-a-lease-keeps-its-anchor.md)) |
| **drop the copies, and keep the span** | A wrong estimate now costs a recomputation of at most an anchor interval, as a rule |

An evicted lease holds back no expiry. It gets a span like any other, and is stored again only when a reader asks for a replay.
A reader who waited for a replay used to lose the lease if it kept too many expired anchors. It is now evicted too, and its replay begins once those anchors have gone.
A commit that cannot be recomputed, or that a fork waits for, is not evicted.

A lease then ended early only if its span did not fit, until [4100](4100-a-lease-is-never-ended-for-room.md).

**Cost.** Leases that used to end now last their minute, and their spans take up to a quarter of the unreserved disk meanwhile. They also count towards the limits on the number of leases.
With a full disk, more than two readers of different commits may each wait for a replay at every read.

## Tests

Two scenarios required that leases end for lack of room. They now require that the same commits leave the disks, under the same faults.
