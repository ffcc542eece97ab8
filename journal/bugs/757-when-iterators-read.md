# 757. Iterators read their items when Python's do

Status: current

Area: the compiler

## How it showed

Smoothing a column in place over `itertools.pairwise` gave 2.19, not 3.5. `zip` missed changes to a dict's values, and `reversed` saw an
item that was appended later. A dict could grow in its own loop.

## The cause

`pairwise` read each item twice, `zip` copied a dict, and `reversed` took the length at its first item.

## The fix

`pairwise` carries the item, `zip` indexes the dict's own lists, and `reversed` takes the length when it is called. A loop over a dict fails
if the size changes.

## The test

The cases under "Iterators" in `tests/model/test_corners.py`.

## What it cost

A loop over a dict of unknown size compares the size in each pass.
