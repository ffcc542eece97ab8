# 985. A change took effect, and was logged as abandoned

Status: current

Area: checks and costs

## How it showed

`test_a_change_is_logged_with_its_outcome_though_its_client_hangs_up` failed once on a machine with a load of 150. A simulation was no longer
served, and the log had no successful `DELETE` of it. The node's log was not kept, so the cause below was found by reading, and then staged.

## The cause

When a client hung up, its connection asked whether the change had been submitted, and aborted the handler if not. A handler that is running on another
thread stops only when it next waits. So it could still submit the change, and be aborted while it waited for the outcome.

## The fix

Submitting and abandoning now set one value, and the first decides. A handler that comes second submits nothing.

## The test

`a_change_whose_client_hangs_up_as_it_is_submitted_is_refused_or_runs_to_its_end` in `crates/http/src/audit.rs` hangs up from inside the handler.
The test on real nodes now also requires the 404, and prints the log if it fails.

## What it cost

Nothing.
