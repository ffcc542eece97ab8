# 775. Sources that were taken for rounded zeros, and a rounded zero that was refused

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

## How it showed

These sources added nothing, with no error: one of 1e-8 among 200,000 observations that each had a weight of 1; one of 1e-9 beside
a pressure in pascals; and one of `rate / density` beside any steady sum. And the storm was refused if the wind was calm and the beams were level in float32.

## The cause

A sum was excused if its total was below 1e-13 of another's, and the other's total grows with the number of observations. The client
excused a sum as one part of a misfit if any other sum was large, even a weight. It knew a misfit by scaling the state, which does not move zeros.

## The fix

A gauge also counts its large and its small values, and both the totals and the means must be below 1e-15 of another sum's. The client
has the same share. It excuses a part of a misfit only beside a sum that is not steady, and also tries a uniform state.

## The test

`test_a_source_is_no_rounded_zero_because_another_sum_is_large`, `test_many_rounded_zeros_are_legal` and `test_the_storm_takes_a_level_beam_in_a_calm`.

## What it cost

A gauge has five statistics, not three, so only the first 51 sums get one. A steady rounded zero above 1e-15 of every other steady sum
stops a run until its quantum is stated. A tiny source that reads the state, beside a large sum that does too, is still taken for a part of a misfit.
