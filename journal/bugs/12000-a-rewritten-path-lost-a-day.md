# 12000. A rewritten path lost a day that equalled an earlier one

Status: current

Area: the client

**How it showed.** An outside test of the fixes wrote a logger's file anew each day. A day with the last day's bytes was dropped although it was called new, and so was an earlier day's with no answer. The bug was never released.

**Cause.** Path and bytes made a repeat. Nothing stored told a call that was repeated after a crash from a later file with the same answer.

**Fix.** The last 20 bits of the key of a file that is called new are a hash of its time of change, and digests are compared by their first 44. The answer is refused for a file with another time, and so are bytes that a path had before others. To count such a file would count it twice in a script that downloads its files again. A first attempt kept the time in the id, which changed ids that scripts rely on. An empty batch would move every later sequence.

**The cost.** One such day in a million is still dropped. If a file needs no answer and one client calls it new, while another sends it through another folder at that very moment, their keys differ and both count.

**Test.** `test_a_new_file_is_not_dropped_for_the_last_one_at_its_path` and `test_a_rewritten_path_loses_no_day_that_equals_an_earlier_one`.
