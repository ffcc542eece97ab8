# 4006. A run that started ignored the requests that held its memory (K43, K61)

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** A run started beside two slow readers and two uploads, and a node of 128 MiB reached 161 MiB. For the same reason, no run could yield to a window.

**Cause.** Requests looked only at what runs held at that moment, and the leader did not look at requests. Uploads of up to 16 MiB, and all pieces, looked at nothing. Also, after one eviction in an overfull pool, the cache could grow back to that total.

**Fix.** [Loans](../4000-requests-borrow-the-memory-of-runs.md). A window that has waited for 5 s again gets a turn. The cache no longer grows into what other uses of an overfull pool give up.

**Test.** `test_a_run_leaves_room_for_the_windows_that_are_being_read`, `test_a_reader_who_keeps_a_forecast_from_its_memory_is_cut_off`, `test_an_endless_run_yields_to_a_window_that_is_larger_than_the_headroom` and `the_cache_does_not_grow_into_what_an_overfull_pool_has_given_up`.

**Cost.** A run that nearly fills a node may wait 60 s for slow clients, and a forecast 5 s. Those clients then lose their connections. Beside such a run, uploads take turns.
