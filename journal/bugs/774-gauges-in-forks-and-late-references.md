# 774. A fork and a late reference know the right large values

Status: current

Area: the compiler

## How it showed

A source of 1e-8 added nothing, with no error, in a fork whose parent had once had a large value in a sum of that name. The fork
had another model, or began before that value came. And `stratus.reference(..., start=k)` stopped in an iteration that the cluster had committed.

## The cause

A fork took all its parent's large sums (journal 765). The reference began with none.

## The fix

The ledger keeps the first iteration in which each sum was large. A fork takes those up to its commit, and only with the same model.
Before the reference fails, it triggers the batches from before its start again, on its present state, and notes their large values.
The error also says that a simulation which exists needs a fork to take another quantum.

## The test

`test_a_fork_is_not_excused_by_large_values_that_it_never_had`, and `test_a_reference_that_starts_late_learns_of_large_values_from_earlier_batches`.

## What it cost

One more step of the reference for each earlier cycle, only where it would have failed. It still stops if it is not given the batch
with the large value, or if a condition hides that value in the batch's first iteration or in the present state. A fork with another
model, and a simulation made from an export, stop if their first values are all tiny. `Sum(quantum=2**-24)` gives the same bits.
