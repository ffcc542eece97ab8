# 4500. A stop rule gave the newest commit to a script that ran again

Status: current

Area: the client

**Who found it.** An outside test of the client (K16).

**How it showed.** A script that had ended between a batch and a `run` got 16 from its first rule, where it had got 8. One whose rule came before its first batch got the last cycle's commit, or a conflict.

**Cause.** The handle took any input that it had not sent for another client's, which a rule must take in. A program that only runs, beside one that only sends, leaves the very same history and makes the same calls. So no rule in the client could serve both.

**Fix.** The simulation records the one fact that differs. A handle that sends new input after a rule of its own first sets `has_cycles`, which the archive keeps too. A handle from a call that could have made the simulation then begins at the first commit.

A second program that opens with `cluster.simulation(..., initial)` and a rule cannot be told from that script, and gets the script's answer. `cluster.open` is the call that begins at the newest commit. A simulation of 1fa55793 has the fact from its script's next new input on.

**Test.** `test_a_script_that_ended_before_a_run_gets_its_earlier_commits_again` and the two after it, in `tests/cluster/test_scripts_again.py`.

**Cost.** One entry in the log for each simulation that has such a script.
