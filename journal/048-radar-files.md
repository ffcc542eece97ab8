# 48. Radar files: one adapter, judged by Py-ART

Status: current, but its reading of files is replaced by [1460](1460-a-reader-for-each-radar-format.md)

**Choice.** xradar reads the formats, and `stratus.radar` only places gates. The tests compare with
Py-ART's independent reading of a file that it ships. That found three traps, each of which gives a
plausible picture and no error (xradar 0.12):

- NEXRAD's codes for "below threshold" and "range folded" come out scaled, as if they were weak echoes
  and strong winds. They are masked and counted, as is ODIM's `undetect`.
- In NEXRAD files from before 2008, velocity gates of 250 m are given the ranges of the 1 km
  reflectivity gates: one sweep's median range came out as 22 km, against Py-ART's 5.1. Those files now
  give reflectivity only.
- A sweep that was cut short is dropped, unless padding is asked for. Padded, its gates lay up to 134 m
  from Py-ART's, since azimuths are put on a regular grid. We pad.

**A gate without velocity** gets a zero beam and a zero `vr`. Its miss is then exactly zero, so the storm
model needs no flag and the main job pays nothing. It still adds to the weight that the wind shares,
which slows the wind's convergence there. A gate with velocity but no reflectivity has no such trick,
and is dropped and counted.

## Against Py-ART's Cressman gridding

`python -m bench.gridding`, whose docstring derives the tolerance of 0.01 dBZ from float32 rounding.

| real scan | cells filled | by one only | median difference | largest | largest on the rim |
|---|---|---|---|---|---|
| Birmingham, 60,131 gates | 4,425,660 | 1 | 4e-6 dBZ | 1.3e-4 | 0.005 |
| Seattle, 23,363 gates, through CfRadial | 121,171 | 1 | 4e-6 dBZ | 2.2e-4 | 0.006 |

Seattle first differed by 0.58 dBZ. Besides the padded azimuths, Py-ART's heights were up to 1.4 m out:
given float32 ranges, it subtracts two numbers near 8,500 km. The comparison widens its ranges first.

| seconds, on a very busy 32-core Xeon VM | Py-ART: read | grid | Stratus, 4 nodes: create | read | ingest | grid |
|---|---|---|---|---|---|---|
| Birmingham, onto 11 x 933 x 933 | 0.02 | 2.5 | 4.1 | 0.5 | 0.1 | 1.5 |
| a whole volume of 7.0 million gates (its values are blanked), onto 31 x 925 x 925 | 1.7 | 7.0 | 2.4 | 7.3 | 1.8 | 2.8 |

Stratus's iteration is the faster, on more cores and with two flushed copies. From file to grid, **Py-ART
wins** for a single pass over one radar. Reading took 20 s until sweeps were placed on threads; the rest
is mostly a geodesic and a projection for each gate, which Py-ART skips when the grid is centred on the
radar.
