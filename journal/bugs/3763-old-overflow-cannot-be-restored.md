# 3763. Commits that 1fa55793 archived with a clamped statistic cannot be restored

Status: current

Area: the archive

- **Who found it:** An outside check of a fix.
**Class.** confirmed data out of reach (rare: a sum beyond 1.8e308)

**Promise.** P82, P71

**What a user sees.** 1fa55793 commits and archives five iterations, of which the first has a statistic that overflowed. This release's `restore` fails with "in iteration 1, the statistic `s` overflowed".

**Cause.** Fix 3011. crates/ledger/src/log/decision.rs:197 also fails an iteration that a restore only replays.

**Does 1fa55793 have it?** No such check exists there.
- **Fix:** An iteration that a restore repeats is not failed.
- **Test:** None in the project, which has no such archive. The outside check's case passes.
