# 3664. The status blamed a healthy node for a run that makes way

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** A run of priority 0 behind a forecast was said to wait for a node.
- **Cause.** The priority was considered only while no iteration was open.
- **Fix.** Such a run names a node only if that node is silent.
- **Test.** `test_a_run_behind_the_forecast_blames_no_healthy_node`.
