# 8503. Short iterations

Status: current

**Problem.** A 64 x 64 stencil made 440 commits a second on 8 nodes. Its step takes 34 µs, but it had 32 blocks, whose messages and flushes took 29 ms of processor time a commit.

**The rules.** A state of up to 512 KiB becomes one block with a twin, once a commit has shown that its steps take under 3 ms. No step or flush then waits for a message. The leader is not one of the two, if it can be spared.
Its window is up to 48 iterations. Nodes report every sixth, and the leader commits half a window in one entry. It is measured first, since a small grid can have a costly model.

| commits a second, 32 quiet AMD EPYC cores, in turn | 7741e765 | a5095537 |
|---|---|---|
| 64 x 64 on 8 nodes | 464, 440, 435 | 2,431, 2,591, 2,618 |
| its processor ms a commit | 28, 29, 29 | 1.6, 1.6, 1.6 |
| on 3 nodes | 650, 615, 622 | 2,665, 2,698, 2,727 |
| 512 x 512 on 8 nodes | 421, 417, 413 | 348, 386, 395 |

`python -m bench.small_runs` gives these. **The target of 3,000 is missed.** Three nodes are hardly faster than eight, so the holder's own chain probably sets the pace: its protocol thread takes about 0.2 ms an iteration, and each step changes threads twice.
Several iterations in one job would remove that.

**Each change,** on four busy Ice Lake cores, in processor ms a commit: 35 before, 3.6 with one block and the wide window, and 1.8 with shared reports and entries and a spared leader.

**What failed.** At first every run with short iterations got the wide window. The state of 512 x 512 was then 7% slower, so only one block gets it now. That was not timed again.
A run that outgrew its block kept it, because a block's fixed cost made every division look useless. It is now planned afresh.

**A promise changed.** P22 said that at most six iterations start together. For these states it is now 48, if as many have lately taken under 0.2 s. Six at a time would need an entry for every six commits.

Most tests use small grids in place of large ones, so they set `STRATUS_TREAT_RUNS_AS_LARGE`. The documents' code, `test_quick_runs.py`, the scenarios of `quick_runs.rs` and two seeds in eleven run without it.
