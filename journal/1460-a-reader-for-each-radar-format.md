# 1460. Each radar format is read from its own headers

Status: current

## The problem

xradar read the files, and we masked the codes of NEXRAD and ODIM. One real IRIS sweep then gave 159,369 winds of
-328 m/s. Reading xradar 0.12's source, and comparing with Py-ART on public files, showed more. None gave an error.

| Format | What xradar 0.12 does | Seen on |
|---|---|---|
| IRIS | shows "no data" as -327.68, as -32 dBZ, or as a velocity of exactly 0, which no mask can find afterwards | 3 real files |
| IRIS | puts the velocity one ray away from its reflectivity | a real file |
| IRIS | takes a southern radar's latitude from its longitude | its source |
| NEXRAD | gives all moments the gates of the first | made and real files |
| NEXRAD | loses rays: it gave 6,474 of one volume's 6,480 | a real file |
| ODIM | ignores `astart`, and angles that are stated beside the data | 7 real files |
| ODIM | ignores sectors, and packing that is stated for a dataset | made files |
| GAMIC | turns rays of an RHI by 180 degrees | a real file |
| GAMIC, Rainbow, UF | ignores the range of the first gate, or its kilometres | its source |
| CfRadial 2 | leaves the file open, so that a second read ends Python | made and real files |

## Options

1. **Correct xradar's trees.** The zeros and the lost rays cannot be recovered from a tree. The rest needs its private
   classes, in three releases: 0.12, 0.13 and 0.14 are what Python 3.11, 3.12 and 3.13 get, and each has other faults.
2. **Read with Py-ART.** It failed on about 20 of the ODIM files and on both GAMIC files. It estimates the length of
   IRIS's gates, and gave 62 m for 60 and for 75.
3. **Read the headers ourselves**, with h5py, netCDF4, bz2 and zlib for the containers. Chosen. A reader is 50 to 200
   lines, since only gates are needed. The answer no longer depends on Python's version, and both libraries become
   independent checks. [The formats page](../docs/formats.md) lists the comparisons.

The public files came from Py-ART, wradlib-data, BALTRAD's rave, bioRad, danielway/nexrad and
netbymatt/nexrad-level-2-data. DataMet and IMD are refused, since no real file was at hand to check a reader on.

## Where the other readers disagree

- IRIS's first range is a gate's centre, as Vaisala told Py-ART's maintainers. xradar adds half a gate if it is 0.
  The altitude is the antenna's, as in xradar; Py-ART's was 18 and 29 m away.
- UF defines the centre too, and Radx writes it. Both libraries add half a gate, and Py-ART's writer subtracts it. We
  follow the format, except in Py-ART's files and where the range is 0.
- GAMIC's lowest value belongs to the number 1, as in wradlib and xradar. Py-ART gives it to 0, up to 0.5 dB away.

Moments with different gates are put on the shortest, as Py-ART does. The longest would lose three velocities in four.

## Speed

Seconds for `radar.read` onto 31 x 921 x 921 cells, on two cores of a busy VM. Each version ran three times, in turn,
and read the file twice in each run. The range is of all six reads.

| Real volume | Gates kept | Before | After |
|---|---|---|---|
| NEXRAD, hurricane Harvey, 14 MB | 4,755,061 | 18.6 to 21.4 | 10.6 to 11.9 |
| CfRadial 1, S-Pol, 15 MB | 3,780,676 | 6.7 to 12.8 | 7.7 to 11.3 |
| ODIM, Helchteren, 1.3 MB | 1,584,832 | 1.9 to 4.1 | 1.5 to 2.1 |

The last two tables have the same bits as before. The first gained 1,496 gates. The placing of gates, with its geodesics
and projections, was not changed.
