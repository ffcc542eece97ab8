# 772. `_replace` does not depend on the limits of unrolling

Status: current

## How it showed

`_replace` on a namedtuple of 80 fields was refused. With lower limits of unrolling, random programs with two fields got "Please report it".

## The cause

It was a comprehension over the fields, which makes a tuple of known items only if it is unrolled.

## The fix

The compiler builds the tuple itself, with no loop.

## The test

`replaces_a_field_of_more_than_are_unrolled` in `tests/model/test_corners.py`.

## What it cost

Nothing.
