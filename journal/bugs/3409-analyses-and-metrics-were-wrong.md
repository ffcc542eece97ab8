# 3409. Analyses were stale or lacked a field, and metrics were open

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** A field named `time` was left out. Repeated cycles expired before they were published again. `latest` stayed old after a change of name. A cycle with a set-aside file was not counted. The metrics needed no token, and the unit let everyone read the forecast.

**Cause.** The date took the field's place, repeats had a loop of their own, and `latest` compared paths.

**Fix.** The date gives way to such a field. Repeats wait for exports and are measured like any cycle. `latest` compares dates. The cluster vouches for each token that asks for metrics.

**Tests.** `tests/service/test_inputs.py`, `test_metrics.py`, `test_repeated_cycles_wait_for_a_slow_publisher`.

**Cost.** Each scrape makes two requests to a node.
