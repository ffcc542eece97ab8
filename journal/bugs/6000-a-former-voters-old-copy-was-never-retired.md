# 6000. The consensus simulation never retired a former voter's old copy

Status: current

Area: voters and members

**Who found it.** The consensus simulation, with seed 1799511902 ([5601](../5601-seeds-that-still-fail.md)).

**How it showed.** The founder's first copy was restored. A former voter then led with it, with 340 of 379 commands.

**Cause.** Two voters were old at once, and the empty disk had no part in it. Nodes 0 and 1 had been the voters, and were retired. Node 1 was rolled back to that time, and knew only node 0, so no leader heard of it.
The nemesis took that disk for repaired because the wanted voters had settled, and a minute later rolled back node 0 too. A real node would have joined through node 0, told its voter where the others are, and had it retired. The simulation left that step out.

**Fix.** The protocol is unchanged. Before it restores an early copy, the nemesis takes that step for a node that it had rolled back, and requires the retirement, which it did not check before. Former voters that merely missed their retirement stay as they are.

**What stays.** An old copy that reaches no member still counts, and a second one can then lose commits. Its row among the known issues says so. The two hold just what a pair holds after one rollback, and that pair must go on (P45).

**Weighed, and not built.** Node 1 had seen node 0's marker of retirement, and could record on its disk that it must not stand. That passes this seed, but not one in which node 0 was off.
And a marker from a false `stratus found` ([4202](4202-a-second-found-with-one-seed.md)) would then bar the real voters for good.

**Tests.** `limits.rs` stages the history with the retirement, and without it, where it loses commits. `the_seed_that_left_an_old_disk_on_a_former_voter_passes` replays the seed.
`test_a_former_voters_old_copy_is_retired_although_it_names_none_of_the_voters` shows that real nodes take the step.

**Cost.** None.
