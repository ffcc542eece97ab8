# 7004. A drain under load took over two minutes

Status: current

Area: voters and members

**Who found it.** A full run of the tests at 84dc096d, in the audit's `join_during_crash`. Harm: crash or hang. Promise: P51.

**How it showed.** One of four drains had not ended after 120 s. The node gave up its vote in 2 s, and the plans moved at once. Nothing was lost. Eight nodes and their clients had three cores, beside a sweep of the simulator at idle priority.
The same test passed on ab4043f0 on busier cores. The outside check saw drains of about 65 s and 100 s.

**Cause and fix.** See [8801](../8801-where-a-drains-time-goes.md). Each leased record was checked with its whole chain, and small blocks were copied two at a time, with pauses.

**Tests.** `a_drain_has_each_chain_of_leased_blocks_read_once_and_not_for_each_record` and `a_drain_beside_a_run_hands_over_its_small_blocks_many_at_a_time`.
