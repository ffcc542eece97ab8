# 6719. The service still misses an operator's `set_aside`, if the operator also finishes the cycle

Status: fixed, and tested by `test_a_set_aside_is_repeated_although_its_cycle_was_finished_by_hand`

Area: the cycling service

**Who found it.** An outside test of the operator's tools.
Harm: other (cycles stop until an operator repeats the order). Promise: P172. Regression since 1fa55793: unknown.

**How it showed.** As in 5760, the service exits and offers `sim.set_aside([...])`. The operator does that, calls `sim.run` to the end of the cycle, and starts the service. Cycles go on.
After a return to a backup, the service exits for the same file again. Control: no `run` by hand.

**Cause.** The fix 5306 is incomplete. `Session._record_set_aside` (python/stratus/service/session.py) looks only at the batches of the newest commit's history, although `set_aside_count` says that there are others.

**Test.** Among the known issues. No fix was tried.
