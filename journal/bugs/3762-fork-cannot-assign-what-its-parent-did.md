# 3762. A new fork is refused an assignment of values that its parent once assigned

Status: current

Area: forks and failed models

- **Who found it:** An outside check of a fix.
**Class.** valid use refused

**Promise.** P40, P92

**What a user sees.** `sim.assign(v); sim.run(3); sim.fork('trial').assign(v)` is a ConflictError on the first run of one script, though the fork has had no assignment. The id that the error offers first is that of the parent's old assignment.

**Cause.** Fix 3013. python/stratus/client/assignment.py:51: the fork's handle counts from 1, and `exists` finds the id that it inherited.

**Does 1fa55793 have it?** No.
- **Fix:** The default id covers the simulation's identity.
- **Test:** `tests/cluster/test_scripts_again.py`.
