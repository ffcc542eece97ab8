# 763. The reference gives a statistic as a float64

Status: current

Area: the compiler

## How it showed

With `Sum(quantum=1)`, a cluster reported 35977031161640000 and the reference 35977031161640001.

## The cause

A node converts the exact number of quanta to a float64. The reference multiplied two Python integers.

## The fix

The reference converts as a node does, and the guide says that a statistic is given as a float64.

## The test

`test_a_large_statistic_is_the_float_that_a_cluster_reports`, which failed before.

## What it cost

The reference's counts are floats, as a cluster's are.
