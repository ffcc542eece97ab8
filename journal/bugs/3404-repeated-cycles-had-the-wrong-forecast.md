# 3404. Repeated cycles had the wrong forecast

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** After a restore, cycles began from no forecast, from one that still held a file that was taken back, or through a link from the newest. A damaged result crashed the service at each start, and a pipe hung it.

**Cause.** A result was known only by its folder's name, and only some exceptions counted as its failure.

**Fix.** The journal has each result's date and starting digest. The result is a copy of the visible files. One that is gone or does not match is made again. Any error of a result is a failed forecast.

**Tests.** The first four of `tests/service/test_repeats.py`.

**Cost.** Each result is copied once.
