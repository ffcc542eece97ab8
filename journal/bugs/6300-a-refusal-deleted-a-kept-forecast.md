# 6300. Any refusal deleted the kept result of a forecast

Status: current

Area: the cycling service

**Who found it.** A review of the cycling service.

**How it showed.** While a lost cycle was repeated, a conflict or a 404 deleted its kept result. The command ran twice more, and the cycle was then published again with no forecast.
A result was also deleted if a stray file lay beside it, or if an older journal had no record of it. The conflict of an iteration that has started was staged on real nodes, and the other refusals were injected.

**Cause.** `send_again` blamed the result for every error that was not on a short list.

**Fix.** Of Stratus's errors, only an `InvalidError` or a failed command counts against a result. After a conflict the service tries again, unless the iteration has started. Any other error is raised.
A kept result that cannot be read, or has no record, moves to `.stratus/unused-forecasts/`. One that was made from another analysis, or was taken back, is still deleted.

**Test.** The three tests of `tests/service/test_repeats.py` that begin with `test_a_kept_result`.

**Cost.** Only the operator empties that folder. The status does not say which iteration has started, so the service goes by the node's message.
