# 5720. After a file is taken back, one run by hand makes the service disown its simulation for good

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: other (minor; all cycles stop, with a false reason. Its advice, to remove `.stratus`, would drop the later files). Also in 1fa55793.
Promise: P172 (after a restore the service repeats the lost cycles, and publishes again those that differ).
How it showed: stop the service, remove a bad file from `taken/`, `restore --at` the commit before it, and `sim.run` that one cycle by hand to look at it. The service exits:
"This cluster's forecast is not the simulation that ... has fed". Control: with no run by hand it goes on. Elsewhere it copes with runs by hand.
Cause: `has_history` (python/stratus/service/recognition.py:25-29) requires the published digest at the newest commit, although identity and origin match and `rewind_count` has risen. `journal.rewind` comes only later.
