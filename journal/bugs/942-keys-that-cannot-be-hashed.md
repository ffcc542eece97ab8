# 942. A list was taken as a key, and empty arrays gave answers

Status: current

Area: the compiler

## How it showed

`d = {}; d[[x]] = 1` ran, where Python raises a `TypeError`. So did a key that was a list on one path only, a set, or a namedtuple that held a list.
Random programs also found answers where NumPy raises an error: `np.average` of no columns, `np.percentile` of nothing with no shares, `>>=` of an empty list,
and `np.clip` of booleans with no bound, or with one that does not fit the other's type.

## The cause

A key was checked only when it was compared with another (journal 776), and only if it had one type. The others were not checked.

## The fix

Each lookup in a dict, its keys, its items or a set first checks its key, on each path and in each part. The others fail when they run, at the model's line.

## The test

The cases under "Keys" in `tests/model/test_corners.py`, and those from `averages_no_columns` to `takes_no_quantiles_of_nothing`.

## What it cost

Nothing for a key that can be hashed.
