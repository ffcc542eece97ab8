# 728. Refused reads used up the rate that users share beside a forecast

Status: current

Area: security and limits

**How it showed.** Two readers polled for a large commit that did not exist. Another user's read of 4 bytes waited 120 s, and got 429.

**Cause.** A read was charged before it was checked. One request may cost 60 s and all users stood in one queue, so two large requests were enough,
served or not. A batch was charged for its compressed bytes, which can be a thousandth of its rows.

**Fix.** A read is charged once it is known to be readable and to fit. A user who owes nothing may pay for a request in advance, at half the rate and in turns with
other such users, and need not wait for the queue. The cost is still added to the shared debt. A batch's rows are charged once they are decoded.

**Tests.** `test_reads_that_are_refused_use_none_of_the_rate_beside_a_forecast`, `a_small_request_does_not_wait_for_other_users_large_ones`,
`test_a_compressed_batch_pays_for_its_rows_beside_a_forecast`.

**Cost.** Compressed batches of experiments go more slowly during a forecast. While a debt of a minute is being paid, small requests can add half the rate.
