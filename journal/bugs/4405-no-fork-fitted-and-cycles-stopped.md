# 4405. Cycles stopped if no fork fitted in the quota

Status: current

Area: the cycling service

**Who found it.** An outside test of the cycling service.

**How it showed.** After a sum had overflowed, the service waited for ever. After bad files in two cycles in a row, it exited.

**Cause.** Only a fork could tell which input was at fault.

**Fix.** A trial that does not fit in the cluster is run by `reference` on the service's machine, from the files in `taken/`. Exempting trials from quotas would have broken P61. Setting files aside one by one until the iteration passes would have lost good ones.

**Test.** The tests of `tests/service/test_inputs.py` with the fixture `trials`. The random test no longer accepts that exit.

**Cost.** Such a trial takes the service's memory and time. If the state is too large for that, or another program sent one of the inputs, nothing can try the iteration, and the service behaves as before until there is room (P58).
