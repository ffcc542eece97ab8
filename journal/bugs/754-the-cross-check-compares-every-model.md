# 754. The cross-check compares a model whose trials fail, or whose globals have changed

Status: current

Area: the compiler

## How it showed

A mean, `total.t / total.count`, of dense observations ran unchecked with no warning. So did all but the last simulation of a sweep
over a global. A cache folder that could not be searched raised an error.

## The cause

A trial has three observations at most, so it has empty cells, and one failing cell made the module's whole region fail. In a sweep,
Python would have used the global's new value, so the check was dropped.

## The fix

Python goes on after a cell that fails, and a region in which the module fails is repeated cell by cell. If no cell that received
anything could be compared, single cells are tried with all the observations that reach them.

When a model is compiled, its functions are copied with the globals, tables and simple objects that they use. The copy is checked if
it still compiles to the same code. If neither it nor the model does, the model is checked with its new constants, with a warning.

## The test

`test_a_model_is_compared_although_its_trials_fail_in_some_cells`, `test_a_model_is_compared_with_the_constants_that_it_was_compiled_with`
and `test_a_cache_that_cannot_be_searched_does_not_stop_a_run`.

## What it cost

A handle keeps a copy of its model's tables. A model whose trials fail takes up to three more calls of `stratus-node sample`.
