# 789. Default batch ids dropped one table and counted another twice

Status: current

Area: the client

## How it showed

Two reports of a rain gauge that differed only in `time` got one id, so the second was acknowledged and dropped. The
same rows got two ids when they were chunked differently, or sliced from a longer table.

## The cause

The id was a hash of the encoded body, which has only the model's columns, and also has Arrow's chunks and padding.

## The fix

The id is a hash of the values in all columns, in a form that does not depend on their order, types or chunks. A
DataFrame's index counts, unless it only numbers the rows.

A script that ran under 0.2.0 must not count its batches again. So the client also computes the old id, and asks whether
the simulation has it. The old id does not say which of several tables made it, since the other columns were never
stored. On each connection it stands for the first table that matches, with a warning if that table has other columns. A
second table that matches counts under its new id.

## The test

`tests/cluster/test_batch_ids.py`. One test pins an id, because the hash must never change.

## What it cost

`observe` with no id makes one more request, and reads all columns. In a simulation that 0.2.0 fed under default ids, a
new table that equals an old one in every column of the model can still be taken for it. Nothing that was stored tells
the two apart; the warning says to give an `id`.
