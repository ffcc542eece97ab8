# 4511. A test required a drain to wait that ends in three seconds

Status: current

Area: checks and costs

**Who found it.** A full run of the tests, on busy cores.

**How it showed.** `assert leaving.running` failed in the test of a voter's drain beside a rack that is down.

**Cause.** Since 3109 that drain ends, after 3 s in four runs of four, two of them at 6e6e6bac. The test still required the wait of K24, and passed only because 60 iterations were quicker.

**Fix.** It requires the drain to end with the rack still down, and the reference's bits after the disk is discarded.

**Test.** `test_a_voters_drain_ends_while_another_rack_is_down`.
