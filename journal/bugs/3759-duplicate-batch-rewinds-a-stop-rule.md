# 3759. A batch that is sent again makes a run with a stop rule return an old commit, and run nothing

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P100, P101, P31

**What a user sees.** A driver sends its climatology under one id in every cycle, and another client feeds the new scans. `run(stop=)` returns commit 9 in all three cycles, and the acknowledged scans are never computed. With one handle too: after three cycles, one duplicate of the first batch makes `run` give 8, and the same call then gives 24.

**Cause.** Fix 3012. python/stratus/client/script_place.py:24 takes any repeated acknowledgment for the script's place, and `finished_run` (line 34) answers from the history without asking whether this handle has been further already, or whether new input is waiting.

**Does 1fa55793 have it?** No: it gives 9, 17, 25.
- **Fix:** A handle counts as a repeated script only while it has sent the first batches again, with none left out, nothing new, and no other input waiting.
- **Test:** `tests/cluster/test_scripts_again.py`.
