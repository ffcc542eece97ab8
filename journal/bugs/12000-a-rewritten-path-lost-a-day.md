# 12000. A rewritten path lost a day that equalled an earlier one

Status: current

Area: the client

**How it showed.** An outside test of the fixes wrote a logger's file anew each day. A day with the last day's bytes was dropped although it was called new, and so was an earlier day's with no answer. The bug was never released.

**Cause.** Path and bytes made a repeat. Nothing stored told a call that was repeated after a crash from a later file with the same answer.

**Fix.** The id of a file that is called new has a hash of its time of change. The answer is refused for a file with another time, and so are bytes that a path had before others. To count such a file would count it twice in a script that downloads its files again. An empty batch could hold the time too, but would move every later sequence.

**Test.** `test_a_new_file_is_not_dropped_for_the_last_one_at_its_path` and `test_a_rewritten_path_loses_no_day_that_equals_an_earlier_one`.
