# 787. A change that was given up landed after a repeated delete

Status: current

Area: the client

## How it showed

An `untag` was given up. The same thread then deleted a simulation that was already gone. The late `untag` still took
effect, and a tagged commit was lost.

## The cause

The node answered 410 before the call reached the log, and the client takes that answer for success.

## The fix

A delete that names its call and finds nothing is logged, as the deletion of an id that no simulation has. The answer is
still 404 or 410.

## The test

`test_deleting_a_simulation_that_is_gone_ends_the_callers_earlier_calls`.

## What it cost

One entry of the log for each such request.
