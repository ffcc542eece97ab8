# 797. Unfolded NEXRAD lost every inbound velocity

Status: replaced by 1461

Area: files and the filter

## How it showed

A new variable of unfolded velocities lost all values below 1.5 m/s. After a calibration offset, the codes for no echo
were kept as measurements. So was `undetect` in an ODIM file of floats.

## The cause

The codes were found through xarray's `encoding`. A derived variable has none, so its scale was taken as 1.

## The fix

Codes are masked only where the packing is known, and only if they match exactly. A derived moment takes the gaps of the
original beside it. With no original, it must show gaps of its own, and no pile of gates at its extreme value; otherwise
it is refused. A pile of very weak reflectivity is refused too, since arithmetic in place keeps the encoding.

## The test

The last three tests of `tests/client/test_radar.py`.

## What it cost

A changed moment that has no gaps at all is refused, even if it is right. Velocities that are shifted in place, with
their codes, are not detected.
