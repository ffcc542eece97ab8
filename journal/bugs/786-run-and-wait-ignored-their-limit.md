# 786. `run` and `wait` ignored their limit while the cluster was silent

Status: current

Area: the client

## How it showed

With two of three nodes killed, `run(timeout_s=3)` returned after 603 s.

## The cause

The limit was checked only between polls, and each poll had ten times the connection's timeout.

## The fix

Every request of the call gets only the time that is left, and at least a second.

## The test

`test_run_and_wait_keep_their_limit_when_the_cluster_falls_silent`.

## What it cost

Nothing that we measured. The error can still come about 3 s late, since it first asks what holds the run up.
