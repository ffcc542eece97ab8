# 7903. A cluster that knows that it is behind its archive still names the newest commit

Status: current

Area: the archive

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: wrong answer. Promises: P10, P38.

**How it showed.** In the state of [7902](7902-the-newest-folders-are-overwritten.md), `read()` gave commit 3, although 6 had been confirmed, and `batch(id)` gave `None` for an acknowledged batch.
A fork and a new simulation were confirmed, and the restore that the message advises has neither.

**Cause.** Only batches, assignments and runs call `Continuity::check_current`.

**Fix.** The guard of the HTTP routes refuses those of simulations, limits and tokens, except a revocation, since a check in each handler would miss the next route. Those of simulations and limits also wait while the comparison is due. A grant does not, as a client cannot repeat it.

**Test.** `test_voters_that_were_copied_back_refuse_work_until_they_take_the_archive_over`.
