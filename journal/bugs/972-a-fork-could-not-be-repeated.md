# 972. A fork could not be repeated after a change of retention

Status: current

Area: checks and costs

**How it showed.** A script forked a simulation, and the retention of the fork or of its parent was then changed. The script's next run raised `ConflictError`, with the advice
to leave out a retention that it had never given. 924554cb (kept as c66de0b) had mended this in its entry 500, and [820](820-what-was-taken-from-unreleased-work.md) had missed it.

**Cause.** A repeated request was compared with the fork's whole definition, though it inherits the parent's present retention and priority.

**Fix.** Those two are not compared. The fork keeps its own.

**Test.** `a_fork_can_be_repeated_after_its_retention_or_its_parents_has_changed`, which fails without the fix.

**Cost.** None. The new rule at first changed the replay of old logs too ([898](898-an-old-refusal-was-replayed-as-a-success.md)).
