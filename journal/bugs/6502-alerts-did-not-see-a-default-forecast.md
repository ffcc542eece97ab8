# 6502. The alerts did not see a forecast that was started with no `--reader`

Status: superseded by [7601](7601-the-service-showed-every-user-its-progress.md)

Area: tools for operators

**Who found it.** A rerun of the outside tests of an earlier release.

**How it showed.** With the service and Prometheus set up as the manual of 1fa55793 says, no rule about the forecast could fire.

**Cause.** [4406](4406-every-token-saw-the-forecast.md) took away the default reader `*:metrics`.

**Fix.** That is undone. The default is the owner's own, documented grant of a name and its progress, so P72 holds, and any `--reader` replaces it. A forecast that nothing watches is the greater harm.

**Test.** `test_any_token_sees_a_forecasts_progress_unless_readers_are_named`.
