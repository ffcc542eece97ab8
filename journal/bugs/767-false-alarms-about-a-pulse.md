# 767. The client's sample refused a pulse outside its batch's lifetime

Status: current

Area: the compiler

## How it showed

A pulse in time, with `lifetime=1`, was refused as too small in its first cycle. A source that fades was refused when a script
resumed late in its decay, though the same script would have gone on if it had not been restarted.

## The cause

The sample (journal 764) looked for large values only in the coming iterations in which each kept row was live.

## The fix

To excuse a sum, the rows are also tried in earlier iterations, and beyond their lifetime. Other batches may be like them.

## The test

`test_a_pulse_is_legal_before_and_after_the_batches_that_see_its_peak`.

## What it cost

One more pass in plain Python before a refusal.
