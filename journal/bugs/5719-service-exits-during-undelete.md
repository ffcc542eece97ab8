# 5719. The service exited while `undelete` brought its forecast back

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.

**How it showed.** The service waited for a deleted forecast. While `undelete` loaded the state, it exited and asked for `--initial`.

**Cause.** It took a simulation that was being restored for one whose first guess had never been sent.

**Fix.** It waits until the restore has ended.

**Test.** `test_the_service_waits_while_its_simulation_is_undeleted`.
