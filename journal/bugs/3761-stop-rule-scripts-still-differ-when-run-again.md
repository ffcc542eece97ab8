# 3761. Scripts with stop rules still get other commits when they run again

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P99, P101

**What a user sees.** With one batch booked ahead, the first run gives 8, 19, 27 and the second 19, 19, 27. With a coarse and then a fine rule in each cycle, 8, 15, 23, 30, 38, 45 becomes 8, 45, 23, 45, 38, 45. `run(stop=, wait=False)` followed by `run(stop=)` gives 24 for every cycle.

**Cause.** Fix 3012 is partial. python/stratus/client/script_place.py:34 takes a booking's future iteration for the script's place, and line 43 forgets the place after one rule.

**Does 1fa55793 have it?** Yes: its second run gives the newest commit throughout.
- **Fix:** The handle keeps the commit that it has reached, and searches from there as the ledger would have. If the first run ended between an acknowledgment and its `run`, the calls look like those of a driver that resends one batch beside another client's. That case is still open.
- **Test:** `tests/cluster/test_scripts_again.py`.
