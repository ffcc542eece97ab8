# 5401. The leads about operations were tried

Status: current

[4611](4611-leads-about-operations.md) judged several leads by reading, and left two untried. These were now tried on real nodes, with three later ones.

| lead | what was done | outcome |
|---|---|---|
| `up` forgets `--memory` | `up`, `down`, `up` | Fixed: [5404](bugs/5404-up-forgot-its-limits.md) |
| `token limits simulations=1` | The command | Fixed: [5405](bugs/5405-a-limit-with-no-user-did-nothing.md) |
| A Slurm job ends while its successor starts | Two jobs of three machines, under a stand-in for Slurm | Fixed: [5403](bugs/5403-a-slurm-job-stopped-while-its-successor-started.md) |
| A simulation that format 8 stopped for its `Sum()` runs on after a restore | The one in `format-6-then-8` was upgraded, archived and restored | It comes back idle, as the manual says of every simulation. Asked to run, it rounds to its stored quantum, with the same digest as a fork on the upgraded cluster. This release has no such check, and promises none |
| A simulation from an export has no time axis | An export of a simulation with `start` and `step` | So it is. An export has one time and no step. A booking by time is refused with the advice to give both, and with both the times are right. An option for `stratus run` would be a feature |
| A drained node cannot write `drained` | The name was a link to a missing folder | It warns, and exits with 0 |
| `wait` checks the reader only on arrival | The reader was removed during the wait | 403. Diagnostics call the same check, and were only read |
| A recall is not logged | A read token recalled an expired commit | No line is logged. P183 covers changes, and a recall's copy is temporary, and is only a way to read |
| `stratus restore` brings back tokens | A token was revoked after the backup | It is back. P55 says that the cluster goes on from the backup, and the manual's steps say to revoke it again |
| The `*:metrics` example replaces readers | The manual's present command | It keeps them |
| No rule watches whether `stratus cycle` answers | `make alerts` | `StratusCyclesStopped` fires when cycles stop |

The handover after two lost machines, the alert for a deleted forecast and the restore that fails early were tried in 4611.
