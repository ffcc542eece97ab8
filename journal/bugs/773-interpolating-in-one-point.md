# 773. `np.interp` of a NaN in one point gives NumPy's answer

Status: current

Area: the compiler

## How it showed

A random program got a NaN from `np.interp(math.nan, [4], [4])`, where NumPy gives 4.

## The cause

NumPy has a separate rule for one point, which takes whatever is neither below nor above it for that point.

## The fix

The library has that rule too.

## The test

`interpolates_in_one_point` in `tests/model/test_corners.py`.

## What it cost

One comparison, if the number of points is not a constant.
