# 1303. A sound run stopped if a condition let only unsampled rows emit

Status: current

Area: the compiler

**How it showed.** Nudging from a converged state stopped with the error that names a quantum, if all but one of 3,000 observations were flagged as missing (journal 944).

**Cause.** Only sampled rows could excuse a sum, and none of them emitted.

**Fix.** The rows that emit are probed ([journal 1302](1302-every-observation-that-emits-is-probed.md)). Their excuse holds unless some row is at fault, so one converged station hides no source in another.

**Test.** The cases "a misfit", "a threshold of rain" and "a weak stack and a strong one" of `test_values_that_are_small_only_for_now_are_legal_in_whichever_rows_have_them`,
and of its counterpart on a cluster.

**Cost.** That of journal 1302.
