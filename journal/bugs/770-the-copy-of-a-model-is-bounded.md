# 770. The copy of a model is bounded

Status: current

Area: the compiler

## How it showed

A trigger read one number from an object of settings, which also held the script's data. The client then copied all that data, up
to twice for each simulation: 400 MiB in the test.

## The cause

The copy that the cross-check keeps (journal 754) had limits on each array and on the number of objects, but none on their product.

## The fix

It copies 32 MiB at most, which is four times what a module can hold. The rest is shared with the original.

## The test

`test_the_copy_of_a_model_leaves_out_the_data_that_its_settings_hold`.

## What it cost

If a sweep changes a table that was shared, the model is checked with the new one, with a warning.
