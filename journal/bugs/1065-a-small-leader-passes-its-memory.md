# 1065. A leader of 128 MiB passes its memory by a few percent

Status: fixed by [1145](1145-a-read-held-its-window-twice.md) to [1149](1149-large-parcels-in-use-added-up.md)

Area: memory

**How it showed.** `python -m audit --scenario memory --nodes 5 --forecast --seed 3471950 --duration-s 130`, on busy cores, broke P60 with peaks of 130.7 and 130.5 MiB in two runs.
The second had 1060 to 1064. Nodes logged up to 132 MiB. No node failed, and no other promise broke.

**What is known of the cause.** Every logged overshoot was on the leader, and all but one came over ten seconds after its election. With dozens of simulations and over 2,000 parcels,
it had 66 to 92 MiB with no reservation. In the second run, each overshoot came with a read of 16 MiB, which is in memory twice while it is assembled.
One request and one load may always go, whatever the pool has left, and the headroom of 32 MiB does not cover them beside so large a base. What makes up that base was not measured.

**Fix and tests.** See those entries. With them, this seed kept P60 in each of four runs on a busy machine, and in one more that lacked 1149.
Part of the fix is slack and no bound, as [1148](1148-what-a-busy-leader-holds.md) says.
