# 1133. A small source that a count switches on was lost if it had a profile

Status: replaced by [1302](1302-every-observation-that-emits-is-probed.md)

Area: the client

## How it showed

We attacked [1105](1105-the-tail-of-a-source-stopped-sound-runs.md) with `1e-12 * obs.count * exp(-obs.height / 8)` beside a sink, and with a Gaussian and a band of heights.
One row of 3,000 had a count, and the client's sample missed it. The cell stayed at 0, with no error.

## The cause

The probe with a count of 1 and the row's own floats saw the small source. But it could only show that a source is large. The far floats then decided, and they gave zero or a large value.

## The fix

A source that is small in that probe, and is no pulse, is a small source. A float that is 0, such as a rate, already had that rule.
Letting the largest of this probe and the far ones decide stops fewer sound runs, but a decay is large at a negative height, so it would still be lost.

## The test

The six cases of `test_a_sink_does_not_hide_a_small_count_that_is_weighted_by_height` fail without the fix.

## What it cost

A large source stops a run if it is off, the sum has never been large, a few unsampled rows emit small values, and every sampled row lies in the source's tail. The error names a quantum.
We ran eight such sources with three sets of heights. The fix stops 9 of the 16 runs in which all rows have one height, and none of the 8 with heights from 0 to 3,000. 0.2.0 ran them all.
A source with `1 / (1 + height**4)` stopped already, also with spread heights.
The same sources with a rate in place of the count stopped already.

In such a batch, a count at any sampled row would really be lost: `count * exp(-(100 / 20)**2)` is `1.4e-11 * count`. So we keep the error, which is better than a wrong cell.
`tail_of_a_source_at_every_sampled_row_stops_a_sound_run.py` shows it as a known issue.

## What stays open

One sampled row in which no probe switches the source on still gives the excuse, such as a row far outside the band. That is the known issue of 1105.
