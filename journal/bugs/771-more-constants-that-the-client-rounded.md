# 771. More constants that depended on the client's processor

Status: current

Area: the compiler

## How it showed

`np.vecdot` and `operator.matmul` of two tables gave another module when BLAS used other instructions.

## The cause

Journal 755's list of products lacked them. And only a single number was examined, so the pair from `scipy.special.sici` was folded.

## The fix

Both products are added from left to right, and a tuple of floats is treated as a float is.

## The test

The last two tests of `tests/model/test_constants.py`.

## What it cost

A function of SciPy that gives a tuple is refused for constants, like the others that nodes lack.
