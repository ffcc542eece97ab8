# 804. A load in parts mixed two initial states in silence

Status: replaced by 810

Area: the client

## How it showed

Part 0 was loaded. The job was run again with another state. Part 1 completed the load, and part 0 then found a commit
and returned with no error.

## The cause

Once iteration 0 is committed, the ledger no longer compares pieces.

## The fix

A client with `part=` that finds commit 0, before or after it sends its share, compares that share with the commit.

The mix is still committed, and goes unnoticed if that client does not run again before the simulation does. This is a
known issue. The client of part 1 cannot tell this sequence from an ordinary one in which part 0 was quicker, unless it
reads the other shares. The purpose of `part=` is that it does not, and a test requires each cell to be read once. A
sample of single cells would find a gross change, but not a moved bubble; we did not add one.

## The test

`test_a_part_that_comes_after_the_others_have_finished_a_load_is_compared`, and the script
`parts_of_two_initial_states_are_mixed.py` for what remains.

## What it cost

A part that runs again before the first run reads its share from both sides.
