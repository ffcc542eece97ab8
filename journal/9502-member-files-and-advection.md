# 9502. Member files and advection both miss their targets

Status: current. Figures are from 32 cores of an AMD EPYC, in turn with 7741e765. The host was quiet only in the last of three runs.

## Member files

`python -m bench.member_files --cycles 2` took 32.0, 29.8 and 28.2 times the processor time of plain netCDF4. It now takes 22.5, 23.5 and 21.7. The target is 6.

The client opened each file nine times a cycle, and now four. It reads plain floats without the library's search for missing values, and compares contiguous arrays.
The changes were not timed alone. Turning off HDF5's chunk cache gained nothing.

The nodes alone take 8 to 9 times netCDF4's time, to receive, code and flush two copies, and to serve them. So no change to the client can meet the target.

## Advecting an ensemble

It took 7.9, 6.3 and 5.7 s of processor time, and now 4.4 to 5.5, by the changes to the step and the codec. That is 11 to 19 times Numba's. The target is 3.

In a profile of 7 s, the links took 2.3, coding about 2, writing 1, fresh pages 1, and the formula 0.6.
With no coding and no fresh pages, two flushed copies of each state would still cost about seven times Numba's time.

**What failed.** A block whose last record was noise got a raw record, with no attempt to code it. That took 5.3, 4.7 and 5.0 s, against 4.4, 4.6 and 5.5 without.
These records shrink by over a fifth, so the rule probably never applied. A lower threshold would trade coding for links and disks, which cost more here.
