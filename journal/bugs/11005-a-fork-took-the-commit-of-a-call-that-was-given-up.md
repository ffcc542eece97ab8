# 11005. A fork took the commit of a call that was given up

Status: current

Area: forks and failed models

**Found by** an outside test of the life of a run.

**How it showed.** A fork raised because two of four nodes were off. They returned, the parent ran from 10 to 30, and a new call with the same name forked commit 10.

**Cause.** Each attempt of a call must fork the same commit, or a running parent would always be ahead of the copies. The ledger kept that choice under the fork's name.

**Fix.** It keeps the choice under the call. A caller's next call with that name also ends the charge for the one that it gave up.

**Test.** `each_call_forks_the_commit_that_was_newest_at_its_own_first_attempt`.
