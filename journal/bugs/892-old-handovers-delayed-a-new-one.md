# 892. The handovers for earlier faults delayed the next

Status: current

Area: leaders and links

**How it showed.** We attacked [646](646-handovers-in-turn-stay-slow.md) with separate faults. Every 150 s, one worker of six nodes was cut off from the leader for a minute.
Within 14 such cuts, the worker stayed down for the whole minute on five seeds of six, although it could call every other voter.

**Cause.** A node remembered its handovers for an hour, even if they had worked. Each made it wait four times as long.

**Fix.** A leader forgets its handovers once it has led for 60 s with no silent member, or with only those that an inquiry has found to be dead.
Voters that hand over in turn never have such a minute.

**Test.** `a_cut_after_a_calm_is_not_delayed_by_the_handovers_for_earlier_cuts`, which fails with `tests/planted/handovers-outlast-a-calm.patch`.

**Cost.** Links that work for over a minute between failures can cause an election each time. Cuts that follow each other more closely can still leave one node down for ten minutes, which breaks no promise ([899](899-attacks-on-copies-handovers-and-suspects.md)).
