# 1304. A source that no row had switched on stopped a sound run

Status: current

Area: the compiler

**How it showed.** A field at its floor stopped if the trigger had a large source that was off, and every sampled row lay in that source's tail (journal 1133).

**Cause.** Nodes switched the source on in the sampled rows, to guess what other rows emit, and found it small.

**Fix.** They no longer guess: they probe the rows that emit ([journal 1302](1302-every-observation-that-emits-is-probed.md)).

**Test.** The case "a source that is off" of `test_values_that_are_small_only_for_now_are_legal_in_whichever_rows_have_them`, and of its counterpart on a cluster.

**Cost.** That of journal 1302.
