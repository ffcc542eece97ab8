# 799. A script that had succeeded failed when it was run again

Status: current

Area: the client

## How it showed

The second run raised `ConflictError` with `attributes=` and a geographic initial state, with `retention=` after an
operator had shortened it, and at `tag(name)` once the simulation had gone further.

## The cause

`Conventions` was added only on creation. The first retention was not kept. `tag(name)` meant the newest commit.

## The fix

`Conventions` is added on resuming too. A stated retention is kept as the attribute `stratus_first_retention`, and
stating it again leaves the present one alone. `tag(name)` succeeds if the tag already names the commit that the handle
last ran to.

## The test

`test_a_script_can_run_again_with_its_attributes_retention_and_tags`.

## What it cost

One more attribute. Tagging a commit that has lost its tag and expired is still an `ExpiredError`, since success would
promise to keep it.
