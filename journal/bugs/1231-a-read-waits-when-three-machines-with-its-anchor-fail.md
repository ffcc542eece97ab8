# 1231. A read waits when the three machines with a block of its anchor fail

Status: current; not a bug

Area: leaders and links

**How it showed.** In an attack on [1026](1026-a-reader-waited-for-a-cut-off-holder.md), on seven real nodes. One holder of a leased block was destroyed, no node could call the other, and then the leader was killed for good. Every read ended with 503.

**Cause.** Those three machines also had all three copies of a block of the only earlier anchor. The commit could then be neither read nor computed again, so P28 does not cover it.

**Evidence.** Where the three had all copies of such a block, every read got 503, and the right cells came within a second of opening the firewall. Where they had not, the first read gave the right cells after 12 s, in three runs of three.
In the simulator, 30 seeds of 30 gave them too, and none had such a block.
