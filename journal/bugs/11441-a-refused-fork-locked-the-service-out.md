# 11441. A refused fork locked the service out of its own simulation

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes found it. The service followed a fork, and was then started with a later fork of the same parent. It refused that, and from then on the first fork too.

**Cause.** A fork of a former simulation was accepted at any commit. The journal followed it durably before the published analyses were compared.

**Fix.** `is_fork` compares them before the journal changes, and accepts a former parent only up to the commit at which it was left.

**Test.** `test_a_fork_of_an_abandoned_history_is_refused_and_changes_nothing`.
