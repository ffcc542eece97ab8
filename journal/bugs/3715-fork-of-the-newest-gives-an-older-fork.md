# 3715. `fork(name)` returns a fork that was made with another `iteration`

Status: current

Area: forks and failed models

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (plain use)
- **Promise:** P97, P40
- **What a user sees:** `sim.fork('f', 2)` and then `sim.fork('f')`, with commit 10 the newest at both calls. The second returns the fork of commit 2, with no conflict.
- **Cause** (1fa55793): `crates/http/src/routes/definitions.rs:118` and `choose_commit` (`crates/ledger/src/simulations/pending_forks.rs`) take the existing fork's base for 'the newest'. `Origin` does not record whether the commit was named.
- **Showed:** 3 of 3; the control passes
- **Fix:** A fork records whether its commit was named. Only one that was not stands for "the newest" in a repeated call. Forks of earlier formats did not record it, and are taken as before.
- **Test:** `a_fork_of_the_newest_commit_is_not_one_that_named_an_older_commit`.
