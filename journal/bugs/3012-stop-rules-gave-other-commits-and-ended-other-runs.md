# 3012. Stop rules gave other commits, and ended other runs

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A script's three cycles ended at 8, 16 and 24, and in its second run at 24 each. With booked batches each run went one further. A plain `run(1000)` beside a rule was acknowledged, and dropped at 300.

**Cause.** A simulation remembers one rule and one goal, and took any batch that entered after the stop for new input.

**Fix.** A handle follows its script through the history, by the acknowledgments that it gets (`client/script_place.py`). A list of met rules in the ledger would have grown without end, and could not say which cycle a call belongs to. The ledger counts as new only what was sent after the rule. It refuses a plain run that the rule could end: going on past the stop would break the other caller's promise that its next batch follows that commit.

**Test.** `tests/cluster/test_scripts_again.py`.

**Cost.** In a script that runs again, a run with a rule makes up to five requests more. The simulator's checker now accepts that refusal, but only for a run below an earlier rule's goal.
