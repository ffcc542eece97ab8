# 1466. A state lies where its file says

Status: current

**Problem.** Any vertical length was an altitude, though CF's `height` counts from the ground and Py-ART's z from the radar.
The first grid mapping was used, and a false easting in km was taken for metres.

**Choice.** A z is an altitude only if its labels say so, or are just the words that a table of observations uses. Refusing other lengths would
refuse most model output, so they become a vertical coordinate of their own, which observations give as `level`.

**Wrong guess.** `pyproj.CRS.from_cf` looked sufficient once it had the right mapping. A comparison with Iris and Cartopy on 27 public files of
SciTools put one British grid 22 cells away: pyproj reads one of two names for the central meridian, and otherwise takes 0.
Its source shows two more defaults: a cone with one parallel loses its origin, and a sphere that is given by one axis becomes WGS 84.
All three are now spelled out for it. Since there may be more, a state's own latitudes and longitudes are also compared with its mapping.

Of the 27 files, 25 now agree with Iris to 0.001 cells. One has Gaussian latitudes, and one has a mapping that its own latitudes contradict by 19 degrees.
Both are refused.

**Units.** CF's units are those of UDUNITS, so `cf-units` replaces pint. It loads in 0.04 s, where pint took 0.5 s. It lacks `deg` and
`meters_per_second`, and takes `mb`, `mph` and `nmi` for millibarns, milliphots and nanomiles, so a short table respells those. It converts
`m-1` to `m` and a plain number to an angle, which are refused. It has no wheel for Linux on ARM.
