# Member files, heights by column, and observation files

Status: current

## The problem

A radar LETKF on files like WRF's took 70 lines of model and over 100 of conversions.

## Heights

A grid's coordinates are in the ledger, which cannot hold a height for each cell. They are the state's field `height`, and the
ledger has their hash. The filter's trigger does not read that field around a row, which would double the halo. It emits to
each level that could be within the radius in any column, and the aggregate applies the cell's own height.

## Files

Each member is read once, checked, and copied to a temporary file. Reading boxes from the files themselves would decompress
each chunk many times, and a file that changed meanwhile would mix two forecasts. Reading a box member by member took 16
processor seconds for 157 MB; reading whole vectors, and hashing them once, takes 7 for 354 MB.

A staggered wind gets the analysis's change, since averaging twice would smooth it. Adding a change cannot be repeated safely, so
the variable records a hash of the analysis and of its own new values.

## Checks against public files

The readers were run on the sequences in pyDARTdiags' repository, whose own reader gave the same rows; on nine IODA files from
JCSDA's converters; and on WRF files in three projections from xWRF's data. That found sequences whose links lead nowhere,
which are now read whole. No public sequence or IODA file with radial velocities was found, so those follow the source of DART and of UFO.

## What failed

- Turning a compass direction to the grid along WGS84's geodesics differed from the rotation on WRF's sphere by 0.2%.
- Giving a split cut's velocities the reflectivity of the sweep before kept only 75% of Chicago's velocities. They now have a
  null `dbz`. Sending those rows to every model that needs no `dbz` would have undone a user's clutter filter, so a model asks for them.
- Dropping each superob whose velocities spanned the Nyquist velocity lost 19,472 of 29,692 gates to noise. Dropping only the gates
  that far from the median loses 196.
