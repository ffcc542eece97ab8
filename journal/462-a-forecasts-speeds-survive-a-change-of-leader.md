# 462. A forecast's speeds survive a change of leader

Status: current

The speeds that a forecast had measured ([371](371-what-forty-users-take-from-the-forecast.md)) were kept in the leader's memory. In seed 38 of the scenario
`experiments_between_a_forecasts_cycles_restore_the_speed_of_a_mended_node` the leadership moved between cycles, and the new leader
learned 114% for a node from small experiments.

The ledger now copies the members' speeds at each commit of a forecast, which adds nothing to the log. A new leader starts from that copy.
The ledger has no clock, so the ten minutes for which the speeds are kept begin again with each leader. Starting from the present speeds
would have needed no new field, but would have kept a mended node at 5%.

In that seed the leader was itself taken for a straggler, soon after the mended node had returned. We did not find out why.
