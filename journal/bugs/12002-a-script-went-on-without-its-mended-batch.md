# 12002. A script went on without its mended batch

Status: current

Area: the client

**How it showed.** An outside test of the client killed a script just after `set_aside`. In its second run nothing failed, so it never sent the mended batch.

**Cause.** The batch was acknowledged again as if it counted.

**Fix.** The `Ack` has `is_set_aside`, and a script's handle refuses to run past that batch until it calls `set_aside` itself, which then changes nothing. To refuse the batch would stop every later ingest of its folder. It costs one request for each repeated batch, and only where something was set aside.

**Test.** `test_a_batch_that_was_set_aside_is_not_acknowledged_as_if_it_counted`.
