# 4762. A drain that gives up beside down machines exits with status 1, not 3

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.

**Harm:** other (a wrong exit status). **A bug in the fix of 4203.**
**Promise:** P51; guarantees.md and operations.md: "The node then stops with status 3".

**How it showed.** Six machines, three of them down. A fourth gets SIGTERM, and after 91 s exits with 1 (2 of 2). deploy/stratus-node.service has `RestartPreventExitStatus=3`, so after `stratus drain` systemd would take it for a crash (not run).
In the run that tried them, a batch and a run then got no answer in 8 s, where 6e6e6bac, whose node goes on waiting, took both. Journal 4203 names the lost vote as a cost; the row in guarantees.md does not.

**Cause.** crates/server/src/run.rs:87 lacks `Quit::TooManyDown`. The fix's test is a scenario of the simulator, which has no exit status.

**Fix.** See 4605.

**Test.** `a_drain_beside_too_many_down_machines_is_no_crash`.
