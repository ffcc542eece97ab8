# 7300. Unfolding radial velocities

Status: current, but [11200](11200-unfolding-only-on-evidence.md) replaces its profile and its prior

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
| Australian radar 71, storms | 26.2 | 4.3% | 0.2% | 32%, 1.2%, 1.2% | 59%, 1.6%, 22% |
| Australian radar 40, storms | 39.0 | 0.2% | 0.4% | 37%, 2.3%, 3.7% | 58%, 1.0%, 24% |
| IRIS, widespread rain | 7.6 | 70% | 4.6% | 34%, 0, 0 | 73%, 0.2%, 0 |
| S-Pol, with noise at every gate | 26.9 | 0.2% | 54% | 4.7%, 0.9%, 2.6% | 30%, 1.2%, 16% |
| NEXRAD, sparse and noisy (the worst at 16) | 28.3 | 0.6% | 4.6% | 4.8%, 3.4%, 10% | 17%, 6.1%, 24% |
| Furuno, one sweep (the worst at 8) | none stated | 0.02% | 14% | 4.5%, 0.4%, 9.5% | 28%, 14%, 0.5% |

One RHI of the twelve is refused as ambiguous. Of 400 synthetic sweeps with random winds, sectors and Nyquist velocities, none was unfolded wrongly, and 167 were refused, all with sectors of 120 degrees or less. S-Pol's 3.8 million gates took 1 to 2 s of one core.

## Wrong guesses

- **Noise would stay in small regions.** Its votes added up as a random walk, to 99 m/s in a file of 30 m/s. Gates among unrelated velocities are now left out first.
- **Leaving out noise would cost few sound gates.** The NEXRAD volume lost 9%. A laxer test of noise kept 97%, but tripled S-Pol's wrong gates. Now a gate comes back if it fits a settled neighbour, which keeps 95% and leaves S-Pol's as they were.
- **A sweep that exceeds its Nyquist velocity has been unfolded.** Radar 71's sweeps exceed it twofold, and still have whole regions folded. They were first taken as the truth, and the 4% of "errors" were the file's. Such a sweep is now unfolded if it shows folds.
- **One Nyquist velocity holds for a sweep.** The readers kept the first ray's, but NEXRAD may change it by sector.

## What no file can tell

A lone echo with no fold inside it may be folded as a whole. The profile's prior spread, 12 m/s at the ground, and the odds of 100 to 1 decide: such an echo is kept only if
every other reading needs about 40 m/s or more. With no stated Nyquist velocity and no visible fold, there is no other reading to compare.
