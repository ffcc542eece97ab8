# 769. The misfit of a tiny field is refused

Status: current

Area: the compiler

## How it showed

Nudging a mixing ratio towards observations of 1e-8 changed nothing. There was no error, and no warning if it began late.

## The cause

The client's sample (journal 764) excused a sum that is large when every field of the state is 1. Every misfit is.

## The fix

That excuse no longer holds for a sum that is tiny, but not zero, when every field is 0: its observations are themselves tiny. It is
judged with the real state, where a converged misfit is still told apart by moving the state. A rate times a field is zero then, and stays legal.

## The test

`test_the_misfit_of_a_tiny_field_is_refused`, and `test_a_value_that_is_small_only_because_the_state_is_small_is_legal`.

## What it cost

One more call of the trigger in plain Python, for most models that read the state. A run is refused if all the sampled observations and
the state near them are tiny, even if later ones would be large.
