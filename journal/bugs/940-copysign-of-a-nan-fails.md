# 940. `copysign` does not give a number the sign of a NaN

Status: current

Area: the compiler

## How it showed

`math.copysign(1, -math.nan)` was 1 in a model, and is -1 in Python. Random programs found it in most runs.

## The cause

The compiler took every NaN as positive, because processors disagree about the sign of one that they compute (journal 777).

## The fix

`copysign(x, y)` fails at the model's line if `y` is a NaN and `x` is not. Whether a value is a NaN is the same on every machine, and so is the failure.
A missing value still passes through `copysign(sqrt(abs(v)), v)`: the result is a NaN, and nothing else can see its sign.
The client no longer computes such a call, or `np.signbit`, for a constant NaN.

No NaN has a sign that could be trusted. The client's processor computes a constant such as `0 * math.inf`, and tables that differ only in
the signs of their NaNs are one batch, with one id.

## The test

The cases under "The sign of a NaN" in `tests/model/test_corners.py`, and `test_the_sign_of_a_nan_cannot_be_seen`, which now expects the error.

## What it cost

`copysign(1, obs.v)` of a missing value fails until the model tests `math.isnan` first. Under 0.2 it gave Python's answer if that NaN was positive.
A model that calls `copysign` has another module. A simulation of 0.2 keeps its own, and its script resumes it with the warning of journal 766.
