# 800. A valid range was applied to values that it no longer described

Status: current

Area: the client

## How it showed

After the new decoder, `t - 273.15`, and `where`, `astype` or `fillna` of a packed variable, were refused as missing.
0.2.0 took them. Worse, `radar.read` silently lost every unfolded velocity beyond the valid range of the folded ones.

## The cause

xarray keeps attributes through arithmetic, and drops the encoding that relates a packed range to the values.

## The fix

Missing values are marked by a code or two. A computed array loses its range if all its values lie beyond it, and at
least three differ. The whole array is examined, never one piece. A radar moment loses it if three different values lie
beyond it. The refusal of a state or a batch names `valid_range`.

## The test

`test_a_range_that_arithmetic_has_left_behind_is_not_applied` and
`test_unfolded_velocities_are_kept_beyond_the_range_of_the_folded_ones`.

## What it cost

Two more passes over a computed array that has a range. One that is lazy, or only partly beyond its stale range, is
still refused. A radar file that marks gaps by three or more codes, with only a range to say so, has them taken as
numbers, as in 0.2.0.
