# 4710. A fork's first commit has no statistics, so a stop rule that it meets does not stop the fork

Status: not built

Area: forks and failed models

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P100, P97, P14; models.md: "The search begins at the newest commit"; reference.md: a fork's "first commit is the parent's"

**How it showed:** Commit 3 has the statistic 12. With no input waiting, `run(10, stop=Below('total', 13))` returns commit 3 in the parent, and commit 10 in its unchanged fork. `fork.statistics()` has NaN at iteration 3, and `history()` has `{}`, although the fork's model reads 12 as `state.statistics`.

**Cause:** crates/ledger/src/simulations/simulation.rs:638 clears the first commit's statistics. They are kept in `base_statistics`, which neither the history nor the rule looks at.

**Control:** the parent is run.

**Why it stays.** Keeping the statistics in an unchanged fork was built, and undone. The recorded folders of formats 6, 8 and 9 all require a new fork's first commit to list none, as their releases did. The fork has not computed that commit, and `stratus.reference(..., start=k, stop=rule)` does not stop at `k` either, so the fork equals its reference. The manual now says that a first commit has no statistics.
