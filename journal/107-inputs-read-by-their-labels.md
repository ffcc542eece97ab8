# 107. Read inputs by their labels, units and masks, or refuse them

Status: current

**The problem.** A review fed the client ordinary meteorological data, and eight inputs gave a wrong
result with no error. With `grid=`, a north-to-south file was flipped and uneven levels were relabelled.
Dimensions named `level, lat, lon` lost their coordinates. Masked positions and masked tables were used.
A height in kilometres was read as metres. A position beyond 2^24 landed in the next cell. A corrected
initial state of over 64 MiB was ignored on resume. `stratus.reference` agreed with the cluster each
time, because it shares the code, so no comparison could have found them.

Most had one cause: `np.asarray` discards everything but the numbers. Searching for other places where
labels were discarded found these:

- A Dataset of observations with one unrelated variable, such as `quality(station, check)`, was
  broadcast by `to_dataframe`, so **every observation counted three times**.
- The fields of a dict of DataArrays were not aligned with each other.
- A projected file with x and y in km, as THREDDS serves them, made a grid 1,000 times too small.
- Pressure levels were labelled as altitude in metres, and a rotated pole's axes as true latitudes.
- A field in knots was relabelled with the model's `m s-1`.
- A file opened with `decode_cf=False` gave its packed integers and fill values.
- A longitude of -999 wrapped onto a geographic grid. `periodic="x"` wrapped every axis.
- Of two columns with one name, the client sent the last, though a node would refuse both.
- Radar ranges in km, and velocities in other units or towards the radar, were taken as they came.

## Decisions

**Convert where the target is known; otherwise refuse.** A coordinate or a height has one right value in
the grid's units, so it is converted, and a reversed axis is flipped. A field is refused instead: 5 degC
is 278.15 K as a temperature and 5 K as an increment, and only the user knows which it is. Nothing is
interpolated. `client/coordinates.py` fits each DataArray to the grid, for the client and the reference.

**pint parses units.** A table of aliases would refuse spellings that nobody foresaw. Loading pint takes
0.66 s on a busy 32-core Xeon VM, so it is loaded only when two spellings differ.

**The whole initial state is hashed**, in slabs of 16 MiB on four threads: 0.36 s for 1 GB in memory. A
file is read once more for this. A sample alone would miss a correction to a few cells. A function can be
far slower than a file, so above 64 MiB only 32 small boxes of it are compared. A state that is loaded in
parts has no hash, since each client may hold only its share; resuming it with `initial` now warns.

**A position is refused if `f4` moves it by over 1/16 of a cell.** Refusing long axes outright would
refuse exact positions too. Refusing whenever the nearest cell changes would refuse ordinary batches at
random, since 100.499999 rounds to 100.5. The rule can apply only beyond cell 2^21.
