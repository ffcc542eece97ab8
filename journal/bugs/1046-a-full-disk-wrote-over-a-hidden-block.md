# 1046. A full disk wrote over a hidden block

Status: current

Area: copies and disks

**How it showed.** We staged in the simulator what [915](915-a-running-node-finds-the-records-that-its-start-missed.md) had only read. Three nodes whose files could not grow started while one block
of the initial state failed its reads on each. A client sent a batch, and then the errors ended. The block never came back, on six seeds of six. Both faults are within the limits.

**Cause.** A write that fitted nowhere else took the pages that the start had set aside as doubtful.

**Fix.** Doubtful pages are never written. The write is refused, as on any full disk, and the node no longer counts those pages in its disk's size.

**Tests.** `full_disks_do_not_write_over_a_block_that_their_starts_could_not_read` and `a_disk_with_no_other_room_refuses_a_write_and_keeps_a_hidden_record`. Both fail without the fix.
The planted bug is `full-disk-takes-doubtful-pages`.

**Cost.** A sector that is bad for good takes the free pages within 4 MiB of it for good, and the remains of records that were partly written over. A node whose disk has no other room takes no work until it is given
more, or until its folder is emptied, which is safe once `lacking_copies` is 0. We did not free the pages when the others have all their copies, since the store cannot tell which record they hide.
