# 5104. A second look at the limits that were said to stay

Status: current

Somebody who wrote none of them checked the arguments of [4107](4107-two-waits-for-room-that-stay.md), [4301](4301-limits-of-redundancy-and-of-timeouts.md), [4003](bugs/4003-bookings-that-a-later-iteration-could-not-hold.md) and [4103](bugs/4103-earlier-readings-paused-a-run-for-good.md).

| case | verdict | how it was checked |
|---|---|---|
| K29, turns that double | **A bug,** fixed in [5103](bugs/5103-a-slow-run-took-nearly-all-the-time.md) | Staged |
| K11, flipped bits around a release | Beyond the limits. The loss takes three damaged copies, and two are promised. A check of all three holders would not help, since the bits flip after it | `any_two_copies_may_be_damaged_at_any_moment_while_a_fourth_is_given_up` damages each pair at seven moments, and nothing is lost |
| K30, readings that never fit | The pause that P58 promises. A refusal would break `run(10**9, wait=False)` with a probe, which is how a run is left to go until it is cancelled | `test_readings_that_fill_the_disks_pause_their_run_until_a_machine_is_added`: the status says why, commits and readings are read, and the run goes on |
| K30, a run that fits no node | The pause that P120 promises. More machines do not help if rows crowd at one cell, so the manual now names the ways out | `test_rows_that_one_node_would_have_to_hold_pause_their_run` now also goes on by a fork |
| K45, a read on full disks | It stays open. No design serves every such read, but its scenario would fit the memory of all nodes together, so "no fix" is too strong. A second kind of replay was again not built | Its scenario still fails |
| K33, two waits of 10 s | Each ends by itself while the fault lasts, which is what P28 promises | By reading only |

The tests of K71 are strict again: the test of broken chains renews no lease, and four scenarios of `leases.rs` run on tight disks.
Those of K72 are as [4302](4302-a-review-of-faults-and-checks.md) left them, which is short of their first form. Each allowance is for a cause that is no bug: an anchor that lacks a copy must keep the one before it, and the simulator makes one flush in fifty slow. That verdict is by reading.
