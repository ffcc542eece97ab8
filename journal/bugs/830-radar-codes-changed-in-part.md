# 830. Radar codes that were changed in part were kept as measurements

Status: replaced by 1461

Area: files and the filter

## How it showed

After `DBZH.values[:30] += 2`, or an unfolding of some rays in place, those rays' gates with no echo became observations.

## The cause

The check for moved codes ran only if no code was left.

## The fix

A value that the format cannot store shows that a moment was changed. Such a moment is refused if it still has codes, or has
no gaps. A moment is also refused if a tenth of its gates share one value below -20 dBZ or beyond 50 m/s.

A change by whole steps of the format, of few gates or to ordinary values, remains. No fix is possible: the moment equals, bit for
bit, one in which the radar measured those values, or one whose gaps the user filled on purpose. It is read as it is labelled, so
no promise is broken.

## The test

`test_a_moment_that_was_changed_in_part_with_its_codes_is_refused`.

## What it cost

A correction in place that spared the codes is refused too, until they are set to NaN or the original is kept beside it.
