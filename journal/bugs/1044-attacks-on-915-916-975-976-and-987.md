# 1044. Attacks on 915, 916, 975, 976 and 987

Status: current

Area: copies and disks

Someone who wrote none of these fixes staged one weak spot of each, on real processes. That was before 1042, so replays still made chains. Every read was compared with the expected cells.

| fix | sequence | outcome |
|---|---|---|
| 915 | a block is hidden on all three holders. Its simulation is deleted and made again with other cells, the block is found, and all restart | held |
| 915 | two nodes start with one page hidden on both, in eight places, while only a lease keeps a commit | held with 1041: 503 meanwhile, and then the right cells |
| 916 | a tag, a drain and a lost disk, beside a fast run and 50 leases a second | held. The tag took 0.7 s and the drain 5.4 s. Expiry lagged, as 916 says |
| 975 | a node has two failed links, and is paused for 0.55 s in every 0.63 s, so its reports are nearly always overdue | held. Only that node was excluded, and commits went on |
| 976, 987 | all three nodes are killed again while their starts rewrite recomputed chains | held |
| 976, 987 | at that moment writes fail, or reads fail, or reads hang, on all the nodes that are rewriting | held. Every commit was read within 3 s of the fault's end. While all reads hung, no node answered |

The attack on 988 broke it (1043). The simulator found what 1041 and 1042 fix.
