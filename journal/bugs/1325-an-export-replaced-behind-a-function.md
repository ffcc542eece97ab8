# 1325. Two commits were mixed when an export was replaced behind a function

Status: current

Area: the client

**How it showed.** We attacked [1135](1135-lost-chunks-behind-a-function-or-a-copy.md). An export was overwritten while `stratus.reference` read it through a function of slices. The first state had levels of two commits, and there was no error (P70).

**Cause.** The versions of a source's paths were noted at the start, when a function shows none.

**Fix.** Each export's version is noted when it is checked, and compared once all cells have been read, as in [1324](1324-an-export-that-loses-a-chunk-after-its-check.md).

**Test.** `test_an_export_behind_a_function_that_is_replaced_is_refused` fails without the fix.

**Cost.** One `stat` for each export.
