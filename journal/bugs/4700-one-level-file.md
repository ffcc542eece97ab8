# 4700. A file with one level or one latitude is spread over the whole grid, against its coordinates

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P69 (placed by their labels, or refused)

**How it showed:** `sim.assign('one.nc')`, where the file has only `height=[1000]`, overwrites the levels 0, 1000 and 5000 m with that level. A file with `lat=[-60]` fills a grid at 10 to 12 N. The same Dataset given as an object is refused. Such files are what `ncks -d level,3` or a download of one pressure level gives.

**Cause:** python/stratus/client/fields.py:336 (`_open`) squeezes every dimension of length 1 that is not literally named z, y or x. So `height`, `level`, `lat` and `lon` become scalar coordinates, which `coordinates.fitted` never compares, and the field broadcasts.

**Control:** the same files are opened with xarray first, and are refused.

**Fix.** A file keeps a labelled dimension of one value if that is an axis of the stated grid which its fields otherwise lack.

**Test.** `test_a_file_with_one_level_of_an_axis_does_not_fill_the_grid`.
