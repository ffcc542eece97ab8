# 4107. Two waits for room that stay

Status: current

## A read on full disks (K45)

A retained commit that is not stored must be recomputed. The reservation keeps disk for that, so the read fails only after other programs or lost machines have taken that room.
It is then computed in one node's memory, and answers 503 if its cone does not fit. Nothing is lost, and the read works once there is room.

No design serves every such read. With a reach of 2, a cell depends on 197 cells along each axis after 49 iterations, and on the whole grid if the model reads a statistic. The values of an
intermediate iteration must be somewhere, or be computed again for each use, which takes exponential time. With full disks, and memory that runs hold, there is no such place.

A replay in the memory of all nodes would serve more. It was not built: it is a second kind of run, without receipts or copies, that every part of the worker would have to know.
So the case stays a known issue, with the scenario `a_commit_whose_cone_outgrows_one_node_is_read_although_all_disks_are_full`.

## Turns that double (K29)

This breaks no promise. P59 says that every admitted run gets its turn, and `runs_whose_iterations_are_longer_than_a_turn_all_commit` requires it.

Let two runs not fit together, and let an iteration of one take the time T. An iteration cannot be suspended, because its memory is what the other needs. So if that run ever commits, the other waits T at least once,
under any schedule. T is not known before the first commit. With doubling, no wait is longer than T and a turn, and the abandoned attempts take less than 2T together. A fixed limit
would never let the slow run commit, and no limit would let an endless iteration keep the other out for ever.
