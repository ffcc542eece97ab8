# 689. Copies move from full disks to machines that join

Status: current, and extended by [860](860-moves-that-never-ended.md) and [861](861-a-read-waits-only-if-there-is-no-room.md)

Area: copies and disks

**How it showed.** One of four nearly full machines was destroyed, and repair filled the other three. A new machine was added, as the error advised. It got
only what still lacked a copy, so one disk had room, two copies could not be made, and no run went on until something was deleted.

**Cause.** A copy that had been made never moved.

**Fix.** While any disk is full or recently was, each node adds up every disk's durable bytes from the ledger (`members/balance.rs`). A value moves from its fullest holder
to the emptiest other machine, if that holder is over half full and stays the fuller of the two. The target makes a fourth copy by repair, and the fullest holder
then gives its own up ([686](686-copies-beyond-the-third-are-given-up.md)). So a value never has fewer than three copies on the way.

**Test.** `a_machine_that_replaces_a_lost_one_takes_over_the_copies_that_filled_the_others`.

**Cost.** While a disk is full, every node visits every durable value every 5 s. The moves are throttled like any repair.

## The limits that remain

Both begin when the reservation's room has been taken, by other programs or by the loss of machines, and end when room returns.

| limit | why it stays |
|---|---|
| a read that needs a recomputation answers 503 | Take disks on which the anchors, tags and batches that survive a loss leave no room for two copies of one more state. Room could come only from those, which cannot be replaced, or from leaving their lost copies unrepaired. Both risk confirmed data to spare a reader a wait. Small windows are computed in memory, and need no disk |
| such a read waits for the run, and leases end if the run has no other room | Take disks with room for two states beside the durable data. A run needs its newest commit and its next, and a lease or a replay needs a third. One of them has to give way. If it were the run, any reader could stop the forecast for as long as it kept reading. A commit within its retention is only read later, and a tag is never given up |

A replay could in principle keep a whole state in memory and write nothing. That would narrow the first limit to states that fit the free memory, and would not remove it. [713](713-reads-without-disks.md) does that for each read's own cells.
