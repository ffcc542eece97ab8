# 913. An anchor is charged for its own blocks

Status: current

Area: copies and disks

**How it showed.** Once the simulator counted pages ([914](914-five-checks-made-strict-again.md)), a cluster that had drained to two machines held 163,840 B of durable records, with 116,168 B reserved for them.

**Cause.** Each block is charged a page beyond its cells, and every commit was taken to have as many blocks as the newest. An anchor or a tag keeps its blocks when a later plan has fewer.

**Fix.** At each commit, the count becomes the most blocks in any of the simulation's commits on disk.

**Test.** `a_drain_to_two_machines_does_not_take_away_the_last_sound_copy` fails on six seeds of six without it.

**Cost.** The reservation, and the owner's quota, can be higher by 4 KiB for each copy of each block by which the plans differ.
