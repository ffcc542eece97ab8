# 5729. On small nodes, `verify` had no answer while a forecast ran

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** With nodes of 128 MiB, `verify` ended after the client's whole timeout with "no node replied". The last release answered at once.

**Cause.** Since the archive takes turns with runs for memory, `verify` and `prune` asked at priority 0, for which no forecast makes room.

**Fix.** Every run makes room for them. The simulation's own priority would not do: one large batch of an ordinary simulation would still hold up the whole command.

**Test.** `test_small_nodes_verify_any_simulation_while_a_forecast_runs`.

**Cost.** On a node with no memory to spare, an administrator's `verify` or `prune` slows the forecast.
