# 3007. A pass of the cross-check said more than was compared

Status: current

Area: the compiler

**Who found it.** An outside test of the compiler.

**How it showed.** A model with the wrong sign ran: beside a field of 2.5e19, after a sweep had changed a global, after a pass with `gain=0.0`, and as the trigger of a fork.

**Cause.** The absolute tolerance came from a cell's largest field. A `suppress` that was meant for compiling also covered the comparison. The record's key had no float parameters. A check with no observations said nothing of the trigger.

**Fix.** Each field has its own tolerance. Where terms cancel, a larger difference passes only if changing the last bits of the state moves Python's value as far. Differences are never suppressed. The key covers the module. A trigger that meets only observations from elsewhere gives the warning of a check that compared nothing.

**Test.** `tests/model/test_cross_check_scope.py`, and `test_a_trigger_that_meets_only_inherited_batches_warns_once`.

**Cost.** Each new value of a parameter is checked, which takes up to 0.3 s of Python.
