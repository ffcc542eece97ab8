# 11200. Unfolding only on evidence

Status: current

The profile of [7300](7300-unfolding-radial-velocities.md) changed velocities that were never folded, and reported that as certain ([bug 11201](bugs/11201-sound-velocities-were-unfolded.md)).
Its errors were independent from box to box, so fourteen sweeps of one storm's inflow outvoted any doubt. And it could only start because a prior of 12 m/s settled the first echo.

| option | result |
|---|---|
| never change an echo that has no fold inside it | Not built. It loses every wholly folded shower, and still keeps a lone one with the wrong sign |
| widen the prior, and keep the rounds | Not built. No first echo is settled among scattered showers, though together they decide |
| a grid of winds for each layer, with wrapped residuals | Not built. It ignores that an echo is joined, which is the only evidence at a Nyquist velocity of 7 m/s |
| **a Gaussian process for the wind, and a search over whole turns** | Chosen. Storms are a correlated part whose strength follows the spread in their boxes. The prior is 40 m/s wide, with a hard bound that `max_wind` can lower |

## Made volumes

Each row has 80 volumes of 7 sweeps, with Nyquist velocities of 13 to 32 m/s, storms of 5 to 22 m/s, and winds with and without shear. The fronts have 40, at 8 to 26 m/s. A volume is wrong if over 1% of its gates are.

| scene | wrong before | wrong now | refused before | refused now |
|---|---|---|---|---|
| one storm | 7 | 0 | 28 | 59 |
| two storms | 14 | 0 | 11 | 42 |
| six storms | 8 | 1, with 4.8% | 0 | 1 |
| a storm, and clear-air echo round the radar | 13 | 0 | 0 | 0 |
| a storm in widespread rain | 0 | 0 | 0 | 0 |
| one shower, in winds to 45 m/s each way | 1 | 0 | 64 | 71 |
| ten showers | 0 | 0 | 0 | 0 |
| a front with a jump of 1.4 to 1.9 times the Nyquist velocity, and no fold | 27 | 3, with 7% at most | 0 | 2 |
| a front with folds | 10 | 4, with 43% at most | 1 | 8 |

What remains wrong is mostly a jump so near a whole turn that the folded sweep is smooth. The constants were chosen on these same volumes and the real ones.

## Real volumes

Twelve volumes of wradlib-data and Py-ART, among them all that 7300 names. One RHI is refused, as before.

| volume | gates kept, as a share of those kept before | folded again at 16 m/s: wrong before | wrong now |
|---|---|---|---|
| Australian radar 71 | 96.0% | 1.2% | 0.9% |
| Australian radar 40 | 100.0% | 2.3% | 1.9% |
| IRIS, widespread rain | 100.3% | 0 | 0 |
| S-Pol | 104.2% | 0.9% | 0.9% |
| NEXRAD | 99.7% | 3.4% | 2.7% |
| Furuno, with no Nyquist velocity | 100.8% | 0.4% | 0.5% |
| Furuno, a small sweep | 103.2% | none, since all was left out | 6.5% |
| four others | 99.5% to 102.4% | 1.1% at most | 0.3% at most |

Radar 71's field is named as unfolded, so its folded regions are now left out and not changed. The search adds up to 0.7 s of one core to a volume, and S-Pol's 3.8 million gates took 2.5 to 3.9 s against 2.5 s.

## Wrong guesses

- **Odds of 1,000 to 1 would do for everything.** The NEXRAD volume then kept 92% of its gates, for 95%. With 100 for everything, the one wrong made volume had 7% wrong. Keeping now takes 100, and changing 1,000.
- **The profile was the only guess.** Half of the made fronts stayed wrong after it was replaced, because joining took them for folds. An undone fold must now leave a mean step under 1/12 of a turn, or under 3.5 times the steps beside it.
  With 1/16 and 2.5, no more fronts were right, and the IRIS volume lost 30% when it was folded again at 8 m/s.
- **UF's `VE` is an unfolded field.** Py-ART says so, but Radx uses that name for the measured one. It counts as unfolded only beside `VR`.
