# 816. Velocities that were changed in place kept their codes as winds

Status: current

Area: files and the filter

## How it showed

After `VRADH.values *= -1`, or a shift by a constant, every gate with no velocity gave a wind, such as 64.5 m/s.

## The cause

The encoding still said where the codes were, and no gate had one. [797](797-radar-codes-after-arithmetic.md) looked for
shifted codes only in reflectivity.

## The fix

A format's codes lie at an end of its range, and stay at an end through such a change. A velocity that has no code left,
and no gaps, is refused if over a tenth of its gates have exactly its lowest or its highest value.

## The test

`test_velocities_that_were_changed_in_place_with_their_codes_are_refused`.

## What it cost

A velocity with a measurement at every gate is refused too, if that many are at an end. A change under the moment's own
name that moves only some of the codes, or leaves other gaps, cannot be told from measurements.
