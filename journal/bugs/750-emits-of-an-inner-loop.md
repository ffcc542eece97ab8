# 750. A loop's second pass is checked against its plan

Status: current

Area: the compiler

## How it showed

A `nearby` loop with an inner loop over two channels lost one channel's emits, and logged stale bytes. 8 of 92 ordinary bodies
were wrong, and a cluster differed from the reference.

## The cause

Boxes and spreads are planned from a first pass over the body, and filled in a second. Filling a box takes more instructions than
an emit, so the second pass could abandon an unrolling that the first had kept. The abandoned copy had used up a box.

## The fix

The second pass no longer trusts the plan. It counts only emits in blocks that were not rolled back. Each must lie directly in the
loop, each box must have one, and every iteration must reach that of a dense box. A spread must have one emit that still
factorises. Otherwise the loop is compiled again with single emits. That also covers hints, such as a list that moved to the
heap, which the first pass leaves for the second. Forbidding the second pass to abandon an unrolling would not.

## The test

`test_an_inner_loop_keeps_its_emits_at_any_limit_of_unrolling` sweeps the limit; three of its four triggers failed before. The random
models now have four templates with inner loops that emit, and each model is also compiled with drawn limits of unrolling.

## What it cost

Such a loop adds its transitions one at a time, and gets the `SpeedWarning` that the guide describes for an emit in an inner loop.
