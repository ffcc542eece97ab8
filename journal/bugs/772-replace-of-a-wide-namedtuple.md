# 772. `_replace` does not depend on the limits of unrolling

Status: current

Area: the compiler

## How it showed

`_replace` on a namedtuple of 80 fields was refused. With lower limits of unrolling, random programs with two fields got "Please report it".

They got it too for `get` of a constant list from a dict, where Python raises a `TypeError`. That is now the model's failure.
And they got it for an index made of a range and an array, which is now an ordinary refusal if its loop is not unrolled.

## The cause

It was a comprehension over the fields, which makes a tuple of known items only if it is unrolled.

## The fix

The compiler builds the tuple itself, with no loop.

## The test

`replaces_a_field_of_more_than_are_unrolled` and `looks_up_a_list_in_a_dict` in `tests/model/test_corners.py`.

## What it cost

Nothing.
