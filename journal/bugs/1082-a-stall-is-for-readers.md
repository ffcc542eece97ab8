# 1082. Every token saw whether a forecast was stalled

Status: current

Area: security and limits

**How it showed.** SECURITY.md had to allow a `read` token more than in 0.2.0 ([937](937-two-sentences-of-security-md.md)).

**Cause.** [734](734-a-stalled-forecast-has-no-name.md) showed the stall to all, because an alert whose token could not read the forecast was blind with no error.

**Fix.** `simulation_stalled_seconds` covers only what the token may read, and the guide gives Prometheus such a token. A token of the owner with the role `read` serves
a forecast that lists no readers. The alert is never blind in silence: `simulation_unreadable` is 1 while there is a forecast that the token may not read, and a second alert fires on that.
It shows only that such a simulation exists, which SECURITY.md has always allowed. The sentence of 0.2.0 is back.

**Test.** `test_only_a_reader_sees_that_a_forecast_is_stalled_and_others_that_they_cannot_see_it`. The new alert's rule was not run in Prometheus.

**Cost.** Prometheus's token can read the forecast's cells. With any other token, operators get `ForecastUnwatched` and not `ForecastStalled`.
