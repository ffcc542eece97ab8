# 452. A smaller share for a busy leader did not pay

Status: not built

All runs are `python -m bench --hosts ... --size real-load --scenario shared --spare 4 --limit skip`, with 12 nodes on one-core AMD EPYC
VMs and the users on four more. Every check passed.

**Problem.** Beside 40 users, a cycle of b4b03d70 took 1.34, 1.30 and 1.28 times a calm one, and the target is 1.15. The logs showed two causes.

1. The leader's measured speed fell from about 65% to 36% in one cycle, and to 49% in another. That was too late to repay a new plan.
2. In two of the three runs a healthy node was declared slow while only experiments ran. It returned with a speed of 5%, and the
   experiments did not raise that in time. In one such cycle its core was 86% idle.

## The trial

While an ordinary run was active, the forecast was planned with a speed of at most 30% for the leader. The first three runs took 1.19,
1.13 and 1.31 times a calm cycle, which looked like a gain. But they were not in turn with the others, and no node happened to be
declared slow in them. So one build then ran with and without the limit, in turn.

| seed | 4504 | 4505 | 4506 | 4507 | 4508 | 4509 | mean |
|---|---|---|---|---|---|---|---|
| without the limit, s | 25.1 | 27.0 | 22.3 | 24.1 | 23.1 | 23.0 | 24.1 |
| with it, s | 23.2 | 25.0 | 23.9 | 23.1 | 24.1 | 22.9 | 23.7 |
| without, over the calm cycle | 1.24 | 1.36 | 1.06 | 1.28 | 1.27 | 1.22 | 1.24 |
| with, over the calm cycle | 1.21 | 1.25 | 1.25 | 1.17 | 1.30 | 1.11 | 1.21 |

**Decision.** The gain of 0.4 s is within the noise, and the target is missed either way. The limit would be one more special case in the
planner's input, so it was not kept. With the limit the leader's core was 17 to 28% idle in the two cycles that we sampled, and other
nodes had no idle time. A node uses 13 to 14 s of processor time beside the users and about 11 s without them, so balance alone cannot reach 1.15.

## Left open: a healthy node that is declared slow

Each of the two nodes was compiling a careless user's oversized module at that moment. A compiler is a child process, and its processor
time is not counted as the node's overhead ([270](270-overhead-explains-busy-time.md)), so we suspect that. In later runs the leader's
lag also reached 1.1 s of the 2 s allowed, mostly for its disk, while its protocol thread was running or waiting for the core nearly
all the time. That waiting excuses only a node's link.

It costs one node's share for a cycle, and never an answer. It happened in 2 of 18 runs, which is too seldom to time a remedy with so few.
