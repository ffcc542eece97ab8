# 795. Missing values were taken as numbers on some routes

Status: current

Area: the client

## How it showed

NetCDF's default fill was taken as 9.97e36. Values outside `valid_range`, masked Dask arrays and the packed integers of
a dict were accepted. An int64 with a `_FillValue` lost its last bits. A variable of netCDF4 or h5py as an initial field
raised a bare `KeyError` or `AttributeError`.

## The cause

Each route decoded in its own way, mostly through xarray, which knows neither default fills nor valid ranges, and masks
through float64.

## The fix

`stratus/decoding.py` serves batches, initial states, places and radar moments. It also checks what xarray has already
decoded. xarray still does the unpacking, so the bits and the hashes of earlier simulations stay the same. A variable of
an open file is refused with advice.

## The test

`tests/client/test_decoding.py` sends eight kinds of missing value along every route.

## What it cost

One more pass over each labelled array.
