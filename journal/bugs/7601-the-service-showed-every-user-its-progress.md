# 7601. By default the service showed every user its forecast's name and progress

Status: current

Area: security and limits

**How it showed.** Any token found a default forecast in a node's `/metrics`, and could read the service's own `--metrics`.

**Cause.** The only grant of metrics alone was `*:metrics`. Without it the alerts were blind ([6502](6502-alerts-did-not-see-a-default-forecast.md)), and with it everyone saw the forecast ([4406](4406-every-token-saw-the-forecast.md)).

**Fix.** A reader may be `USER:metrics`. The default is `prometheus:metrics`, the user that the manual creates. Only an administrator can give out that user's tokens, and they read no cells.

**Test.** `test_only_prometheus_sees_a_forecasts_progress_unless_readers_are_named`.

**Cost.** A monitor under another name needs `--reader`, and `StratusForecastUnwatched` says so.
