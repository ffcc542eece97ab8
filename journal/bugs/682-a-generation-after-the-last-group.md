# 682. A generation after the last group

Status: current

Area: copies and disks

**How it showed.** A copy of `records` was made while a group was being written, and was later written over the file of the idle node. The store did not notice that the group's records were gone.

**Cause.** A group writes its generation before its records ([665](665-two-generation-pages-in-turn.md)), so such a copy has the newest generation.

**Fix.** The check that an idle node makes every second writes one more generation after a group.

**Test.** `a_copy_that_was_made_during_the_last_group_is_noticed`.

**Cost.** One page and one flush each time that a node's writes pause for a second. A copy that is both made and written back before the next generation
is left to the checksums, on a read or by scrubbing.
