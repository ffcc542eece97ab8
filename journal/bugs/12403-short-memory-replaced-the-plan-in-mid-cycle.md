# 12403. Short memory replaced the plan in mid-cycle

Status: current

Area: memory

**Who found it.** A forecast day at full size on 400 machines of one core.

**How it showed.** At iteration 94, 3,060 of 3,415 blocks changed, and commits stopped for 3.9 s.

**Cause.** Relief filled a node beyond what admission allows, since it counted no halos. Short memory ends the pacing, and only a paced run kept returning nodes out until the next cycle.

**Fix.** Relief uses admission's figure for each node. Returning nodes wait whether memory is short or not ([journal 12401](../12401-the-planner-fed-on-its-own-mistakes.md)).

**Tests.** `a_block_takes_no_more_of_a_nodes_spare_memory_than_a_relief_expects` and `a_machine_that_returns_while_memory_is_short_waits_for_the_next_cycle`.
