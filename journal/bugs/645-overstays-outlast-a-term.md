# 645. A node remembers overstays from one of its terms to the next

Status: replaced by 897

Area: leaders and links

**How it showed.** In the simulator, two runs did not fit in memory together, and an iteration of each took about two minutes. With an election
every 100 s, at least one of them had committed nothing after 4,000 s, on four seeds of four.

**Cause.** [637](637-a-run-that-overstays-is-restarted.md) doubles a run's allowance with each restart, and only the coordinator counted the restarts.
Each term began again at 20 s, so the allowance never reached the length of an iteration.

**Fix.** A node keeps the counts when it steps down, and uses them when it leads again. Keeping them in the ledger would be quicker to converge,
but would change its format.

**Test.** `runs_whose_iterations_are_longer_than_a_term_all_commit`, which fails with `tests/planted/overstays-end-with-the-term.patch`.

**Cost.** Each voter doubles the allowance by itself, so a run may be restarted up to five times as often as under one leader. A voter whose
process restarts begins again.
