# 1108. Attacks on 1040 to 1042 and on 1142

Status: current

Area: the compiler

Someone who wrote none of these fixes staged their weak spots. Every read was compared with the expected cells.

| fix | where | sequence | outcome |
|---|---|---|---|
| 1041 | real nodes | leases on 46 consecutive commits expire, on two machines, and on three with one down | the disks filled and every lease ended ([1107](1107-a-rewritten-chain-filled-the-disks.md)) |
| 1042 | real nodes | 16 replays on three disks of 12 states each, with two restarts of all | held |
| 1042 | real nodes | 26 to 72 readers lease every second old commit of a field that compresses only in time, on disks of 26 to 57 states. Then all restart and run on | held. No write failed, and no disk was seen over 45% full |
| 1040 | simulator, 12 seeds | a node returns with spare copies, on half the seeds with a full disk. Two other disks are destroyed as it sends its join | held |
| 1142, 976 | simulator, 3 seeds each | a node starts on a wrong base while its disk cannot grow, is 1,000 times as slow, hangs on reads for 20 s, or loses power 11 times | held. It joined, and the next replay did not stop |

1000 and 1005 were not attacked.

**The count of leases is too low after a replay.** By reading, the leader charges a leased commit a tenth of a state if it shares a chain, and since 1042 a replayed one is often whole.
We could not fill a disk that way.

## The tests of wrong bases

Since [1042](1042-a-right-block-was-coded-against-a-wrong-one.md), these tests made no chain to free. But a folder of 0.2.0 can hold one, so the freeing still matters.
Each fix was taken out alone.

| fix | how its test was mended | without the fix |
|---|---|---|
| 976 | the simulator codes the stopped node's right blocks against its wrong ones (`old_chains.rs`) | fails on 6 seeds of 6 |
| 1142 | the same | fails on 17 seeds of 40, one of them among its own six |
| 987 | each commit is recomputed from a tag on the one before, which is then removed. That makes a chain on a verified base | 232 MiB of 128, against 88 |
| 971 | not mended | passes. It fails on 6 seeds of 6 with 1042 out too |

The limits and assertions of those tests are the same. The first two pass on 40 seeds. `joining-node-keeps-a-wrong-base` takes out only 976 again,
and `joined-node-keeps-an-open-wrong-base` and `start-caches-what-it-rewrites` are new.

971's rewriting on a running node is now only a second defence, since no run of this release makes a wrong base. No test of wrong bases fails without it alone.
The changes that `block-is-coded-against-an-unverified-one`, `expired-lease-depends-on-a-chain` and `tag-depends-on-a-chain` make are each still caught on six seeds of six.
