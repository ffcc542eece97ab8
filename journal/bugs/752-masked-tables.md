# 752. A masked table follows the rules of `numpy.ma`

Status: current

Area: the compiler

## How it showed

netCDF4 gives masked arrays even if nothing is masked. `(HEIGHTS * 100)[n]` of int16 wrapped round, where Python widens it, and
`argmin` chose a NaN that NumPy masks.

## The cause

The compiler replaced such a table by its data.

## The fix

An array carries marks, one of which says that it is masked (`compiler/masked.py`). Its operators take Python's numbers as 64 bits wide,
and views, ufuncs and methods pass the mark on. Refusing all arithmetic would have refused `np.argmin(np.abs(LEVELS - z))`.

## The test

The cases under "Masked tables" in `tests/model/test_corners.py`.

## What it cost

A result that NumPy would mask makes the model fail, even if the masked item is never read. Where it is not known whether a
function keeps the mask, as for `np.concatenate`, widening a narrow result is refused. Both errors say to use `np.asarray`.
