# 801. A copied radar moment kept its codes for no echo as measurements

Status: replaced by 1461

Area: files and the filter

## How it showed

`VRADDH = VRADH.copy(data=unfolded)`, beside its original as the module advises, gave a velocity at gates that had none.
A calibrated copy of NEXRAD's reflectivity gave 196,477 more echoes.

## The cause

A copy keeps the encoding, so its own codes were trusted although they had been shifted, and the original was not
consulted.

## The fix

`VRADDH`, and any NEXRAD moment that the format does not have, also takes the gaps of the original.

## The test

`test_a_copy_that_kept_its_encoding_takes_the_gaps_of_the_original`.

## What it cost

The original is read too. Velocities that are shifted under their own name, with their codes, are still not detected.
