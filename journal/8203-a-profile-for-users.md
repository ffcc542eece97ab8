# 8203. A profile is summed from real steps

Status: current

**Problem.** A scientist could not find out why a model was slow. `fast_path()` gave one reason for a whole model and no times. It cited the compiler's own lines for a
vector, refused a model of two axes, and knew nothing of steps that leave the fast path while they run.

| option | verdict |
|---|---|
| Time a sample block in the client, with the reference | the reference takes the sandbox, on another processor and other data. HTTP would have nothing |
| Have one node step a sample block on request | it must fetch a block's rows and halo, and one block says little about a storm |
| Send the times to the leader with each report | every iteration would pay for a rare request |
| **Each node sums its own steps, and any node adds those up on request** | built. A step pays for a few additions |

The sums are in memory, so a restarted node begins again from zero. Shares and times for each item hardly suffer from that.
They are kept by simulation and not in the kernel, because forks share a kernel, and an idle one is freed.

The nodes know why a function has no formula, and the compiler knows its lines. For the command line and HTTP to cite a line, it must be stored.
Each function's name and doubtful lines therefore follow the module in its file. A file of an earlier release ends before them, and its profile has reasons but no lines.

**Limit.** The compiler cannot tell which of several loops or arrays the lifter stopped at, so it may cite some that are innocent.
