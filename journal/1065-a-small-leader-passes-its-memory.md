# 1065. A leader of 128 MiB passes its memory by a few percent

Status: open

**How it showed.** `python -m audit --scenario memory --nodes 5 --forecast --seed 3471950 --duration-s 130`, on busy cores, broke P60 with peaks of 130.7 and 130.5 MiB in two runs.
The second had 1060 to 1064. Nodes logged up to 132 MiB. No node failed, and no other promise broke.

**What is known of the cause.** Every logged overshoot was on the leader, and all but one came over ten seconds after its election. With dozens of simulations and over 2,000 parcels,
it had 66 to 92 MiB with no reservation. In the second run, each overshoot came with a read of 16 MiB, which is in memory twice while it is assembled.
One request and one load may always go, whatever the pool has left, and the headroom of 32 MiB does not cover them beside so large a base. What makes up that base was not measured.

**Fix.** None was tried. A read could write each part into its answer as it arrives, which would save 16 MiB. The leader's own memory could be counted when runs are admitted.

**Test.** `tests/known_issues/scripts/small_leader_passes_its_memory_under_load.py` is expected to fail. It takes about four minutes.
