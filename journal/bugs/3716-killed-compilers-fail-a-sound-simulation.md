# 3716. Compilers that are killed for a moment mark a sound simulation as failed, for good

Status: current

Area: memory

- **Who found it:** An outside test of the core.
- **Class:** crash or hang (a passing fault on two machines)
- **Promise:** P33, P25
- **What a user sees:** After a restart (or an evicted kernel) the nodes compile the model again. If the child is killed on two machines, the forecast is `failed`: "the model's compiler could not run". It stays so until an administrator's `clear-failure`. The children set `oom_score_adj=1000`, so they die first when machines are short of memory. From reading, a failed spawn (EAGAIN, EMFILE, ENOMEM) takes the same path.
- **Cause** (1fa55793): `crates/node/src/compiler.rs:120,132` knows that the child was killed from outside, and still returns `Failure::uncertain`, like a step that is out of time; `crates/protocol/src/coordinator/receipts.rs:94` fails the simulation at two such reports. It should be postponed and tried again.
- **Showed:** 3 of 3; the control passes
- **Fix:** Such a failure is reported as the machine's. The node tries again, the second holder may take over, and the leader never fails the simulation for it. We first only postponed the step, but a test beside one machine that lost every compiler then took 87 s. If no machine can ever start a compiler, the run now waits.
- **Test:** `test_compilers_that_are_killed_for_a_moment_do_not_fail_a_simulation`.
