# 4406. Every token saw the forecast's name and progress (K40)

Status: superseded by [6502](6502-alerts-did-not-see-a-default-forecast.md)

Area: security and limits

**Who found it.** An outside test of the cycling service.

**How it showed.** A stranger's token found the service's simulation in `/metrics`.

**Cause.** `--reader` had the default `*:metrics`, for the alerts.

**Fix.** It has no default. If Prometheus cannot see a forecast, `StratusForecastUnwatched` fires. An existing simulation keeps its readers.

**Test.** `test_only_readers_see_a_forecasts_progress`.

**Cost.** A new forecast needs `--reader prometheus` for its alerts.
