# 5103. A run with slow iterations took nearly all of the time (K29)

Status: current

Area: copies and disks

**Who found it.** A check of the argument in [4107](../4107-two-waits-for-room-that-stay.md).

**How it showed.** Of two runs that did not fit together, one had steps of hours. In its first four turns the other had 99 s of 482, and that share halves with each further turn (P59).

**Cause.** 4107 is right that the *wait* has to grow. But the turn after it stayed at 20 s.

**Fix.** A run that overstays goes back into the queue later by as long as it overstayed, so the others share as much time among them. A new leader forgets that delay.

**Test.** `a_run_that_overstays_leaves_the_memory_to_others_for_as_long`.

**Cost.** Beside other large runs, a slow one takes up to twice as long.
