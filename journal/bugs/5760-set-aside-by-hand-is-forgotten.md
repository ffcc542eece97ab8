# 5760. After a return to a backup, the service exits again for a file that its owner had set aside

Status: current

Area: the cycling service

**Who found it.** An outside check of a fix.
Harm: other (cycles stop until an operator repeats the order).
Promise: P172; cycling-service.md, "After a restore or a rescue it goes on by itself".
How it showed: the service exits and offers `sim.set_aside([...])`. The operator does so, and cycles go on. After a return to an earlier backup, the service sends the file again, fails and exits. Control: no return.
Cause: only `_mend` (python/stratus/service/cycles.py:104) records a set-aside in the journal, so `Inquiry.culprit` (failures.py:57) knows nothing of one by hand.

**Fix and test.** See [5306](5306-an-operators-set-aside-was-not-recorded.md).
