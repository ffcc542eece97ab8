# 1334. Attacks on 1280 to 1290, 1301 and 1320 to 1328

Status: current

Area: the client

They looked above all for sound uses that 0.2.0 took and that now fail. Each initial state and model was given to 0.2.0 too.

| fix | attack | outcome |
|---|---|---|
| 1320, 1321, 1327 | about 30 sound states: edited, joined, saved or pickled exports and commits, and plain arrays | 1321 refused too much ([1330](1330-sound-states-were-refused-as-damaged-exports.md)) |
| 1322, 1323 | about 20 round trips with packing, through NetCDF and Zarr | held. Two that 0.2.0 took are refused, as below |
| 1326 | batches for a failed model beside a paused node | held: one call of six took 11 s and raised `UnavailableError` |
| 1326 | another refusal that can end: a simulation that is loading | held: it takes batches |
| 1280, 1283 | the client of 0.2.0, and the dashboard in Chromium | held |
| 1281 | wrong and revoked tokens beside a paused node | [1331](1331-a-bad-token-beside-a-node-that-hangs.md) |
| 1282 | the names against a node's folder | held: the other files are empty |
| 1284 to 1289 | 515 models with arrays of no dimensions, ranges and percentiles, against Python | none is wrong or newly refused. Three had another module for 0.2 ([1332](1332-a-range-of-singles-did-not-resume.md)) |

1290, 1301, 1324, 1325 and 1328 were read, and not staged again.

A commit is refused if it was saved as floats with an `add_offset`, or packed with its model's own `scale_factor`.
Each file is the same as one of the wrong answers of 1322 and 1323, so the refusals stay.
An array that is taken out of a commit, and given to a model that lacks its `scale_factor`, is unpacked as in 0.2.0.
It is then the same as any array with that label, and P69 places it by its labels.
