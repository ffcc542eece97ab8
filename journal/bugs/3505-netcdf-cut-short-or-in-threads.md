# 3505. NetCDF gave zeros when cut short, and crashed in threads

Status: current

Area: files and the filter

**Found by.** Outside tests of the readers and of the service.

**How it showed.** A classic file that lacked its last bytes gave a pressure of 0 Pa. Threads that read member files or
IODA ended with a segmentation fault.

**Cause.** The size check forgot the header, and only member files had one. The library is not thread-safe, and only the
radar reader locked it.

**Fix.** `netcdf.py` takes a classic file's length from its header's offsets, for every reader. It has the one lock,
which includes xarray's. Holding xarray's lock around `open_datatree` deadlocked, since groups ignore `lock=`.

**Test.** `tests/client/test_netcdf.py`.
