# 666. A drain to two machines reads the copies that stay

Status: current

Area: copies and disks

**How it showed.** In a simulator seed of 924554cb (kept as c66de0b), two disks had flipped bits in the same blocks, which nothing had read yet. The cluster was drained
down to those two machines, and the only sound copy left with the third.

**Cause.** Each block had its two listed copies, so nothing was copied or read.

**Fix**, taken from that work. If only two copies are wanted, the leaving node reads each of its records from a holder that stays. A holder drops a copy that fails
its checksum, and repair takes it from the leaving node. Where three copies stay, two damaged disks leave one.

**Test.** `a_drain_to_two_machines_does_not_take_away_the_last_sound_copy`, which fails on five seeds of six without the fix.

**Cost.** Such a drain reads all the node's data once, a record at a time.
