# 7300. Unfolding radial velocities

Status: current

A folded velocity was assimilated as it was, and reversed the wind ([bug 7300](bugs/7300-folded-velocities-reverse-the-wind.md)).

| option | result |
|---|---|
| refuse a volume that shows a fold | Not built. Nearly every real volume has noise that looks like one, and the service cannot edit a tree. An echo that is wholly folded shows none |
| unfold against the background, in the trigger | Not built. It changes the bits of every stock model, protects no other, and fails from a calm first guess |
| Py-ART's region-based method | It places each sweep by its mean, and never says that it cannot tell. It would also bring Cartopy and S3 to every user |
| **join gates into echoes, and place those by a profile of the wind** | Chosen. It gives odds, so an ambiguous echo is left out or refused. It needs only NumPy |

## What real volumes showed

Twelve volumes of the public collection wradlib-data and of Py-ART were unfolded. Each result was folded again and unfolded, and compared with itself.
That shows consistency and not truth. The pictures of one sweep of each were looked at too.

| volume | Nyquist velocity | changed | left out | folded again at 16 m/s: folded, wrong, left out | at 8 m/s: folded, wrong, left out |
|---|---|---|---|---|---|
| Australian radar 71, storms | 26.2 | 4.3% | 0.5% | 31%, 1.0%, 2.0% | 59%, 1.0%, 26% |
| Australian radar 40, storms | 39.0 | 0.1% | 0.6% | 37%, 2.0%, 5.9% | 58%, 0.5%, 32% |
| IRIS, widespread rain | 7.6 | 70% | 5.2% | 34%, 0, 0 | 73%, 0.1%, 0 |
| S-Pol, with noise at every gate | 26.9 | 0.2% | 58% | 4.3%, 0.9%, 3.0% | 30%, 0.6%, 14% |
| Furuno, one sweep (the worst) | none stated | 0.01% | 19% | 4.0%, 0.2%, 19% | 27%, 12%, 0.5% |

One RHI of the twelve is refused as ambiguous. S-Pol's 3.8 million gates took 1 to 2 s of one core.

## Wrong guesses

- **Noise would stay in small regions.** Its votes added up as a random walk, to 99 m/s in a file of 30 m/s. Gates among unrelated velocities are now left out first.
- **A sweep that exceeds its Nyquist velocity has been unfolded.** Radar 71's sweeps exceed it twofold, and still have whole regions folded. They were first taken as the truth, and the 4% of "errors" were the file's. Such a sweep is now unfolded if it shows folds.
- **One Nyquist velocity holds for a sweep.** The readers kept the first ray's, but NEXRAD may change it by sector.

## What no file can tell

A lone echo with no fold inside it may be folded as a whole. The profile's prior spread, 12 m/s at the ground, and the odds of 100 to 1 decide: such an echo is kept only if
every other reading needs about 40 m/s or more. With no stated Nyquist velocity and no visible fold, there is no other reading to compare.
