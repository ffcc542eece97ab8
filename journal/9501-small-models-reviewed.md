# 9501. The wide window of small models, reviewed, and where their time goes

Status: current. It continues [8503](8503-short-iterations.md).

## Does a batch still join the first iteration that starts after it?

During a run, yes. The 48 iterations that start together have lately taken under 0.2 s, so a batch waits less than it does for six of a large model. The acknowledgment names its iteration.

**After a cancel, it did not,** as a user would understand it. The model stood still, and a batch still missed up to 48 iterations that had started only in the log.
A cancel now takes back the start of more than six, and abandons their blocks. It cannot if input has joined one of them or the next, since an acknowledgment has named that iteration.

No audit in CI ran with the defaults. Now `quick` does: it waits for the plan of one block before each fault.

## 3,000 commits a second: missed

`python -m bench.small_runs --iterations 10000`, 64 x 64 on eight nodes, on 32 cores of an AMD EPYC. The host was quiet only in the last run.

| | commits a second | processor time of a commit, ms |
|---|---|---|
| as it is | 2,193, 2,841, 2,556 | 1.4 to 1.6 |
| not taken: a step's thread spins for 0.3 ms after a short step | 3,581, 3,171, 2,722 | |
| not taken: steps run on the driver's thread | 4,763, 4,705, 4,046 | 0.56 to 0.66 |

So about half of an iteration is handing its step to another thread and back. Spinning burns a core, and still misses by the worst run.

**The driver's thread would meet the target, but is not safe yet.** That a model's last step was short says nothing of its next, which may enter a long loop.
The node would then answer nobody, and no cancel could reach the step. It needs a bound on a step's work from the compiler, or a step that gives up at a safepoint and begins again on another thread.

## 512 x 512 is still slower

The rules for small states do not apply to its 1 MiB. In turn on that machine, 7741e765 made 218, 329 and 446 commits a second, and this build 71, 89 and 356.
A commit took 42, 35 and 30 ms of processor time against 71, 60 and 35. The first two pairs had a very busy host, but all three point the same way. The cause is not known. It was mostly noise ([10501](10501-three-comparisons-with-the-last-release.md)).
