# 3710. With a step such as 10/3 s, `at=time` books one iteration late

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P102 and P88
- **What a user sees:** With `step=10/3` (a nest of ratio 3), `observe(at="2026-05-01T00:01")` joins iteration 19, not 18, with no word. `run(until=)` and `read` of that time are refused. With `step=20/3` the booking is right, but the time is still refused.
- **Cause:** `time_axis.py:126` silently rounds the step to whole nanoseconds, and `:64` rounds up with no slack, though the error grows by up to 0.5 ns in each step. Refusing such a step would do.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has a step of 2.5 s.
- **Fix:** With a step that is no whole number of microseconds, a time within half a nanosecond for each iteration of a commit's is that commit's. A refusal would have kept stored simulations from resuming.
- **Test:** `test_a_step_that_is_no_whole_number_of_nanoseconds_keeps_its_times`.
