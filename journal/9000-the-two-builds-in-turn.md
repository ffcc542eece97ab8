# 9000. The two builds in turn

**The question, which only separate machines can answer.** In [8000](8000-where-a-full-cycles-time-goes.md), f2cc1f29 was a tenth slower than 18f751ad, but it always ran first, on machines that lost more time to their hosts.
Is it slower when the two run in turn on the same twelve machines?

**It is not.** These are forecast days of two cycles with 96 shares, on twelve Zen 4 machines of 8 cores, in the order in which they ran. Sampled iterations were right in all.

| build | seed | cycles, s | ingest, s | processor s | nodes declared late |
|---|---|---|---|---|---|
| 18f751ad | 21 | 37.5, 63.3 | 8.3, 7.6 | 1,527, 1,531 | 2, 4 |
| 6dd20dea | 21 | 31.8, 29.0 | 8.2, 4.0 | 1,525, 1,481 | 2, 1 |
| 6dd20dea | 22 | 28.3, 28.6 | 3.0, 5.5 | 1,463, 1,314 | 3, 2 |
| 18f751ad | 22 | 25.6, 29.3 | 3.6, 3.2 | 1,427, 1,382 | 2, 3 |

Whichever build ran first in a pair was the slower, and one build's cycles differ by more than the two builds do. So nothing was reverted.
A difference of under a fifth between two single runs on such machines means nothing, and a loan's first minutes are its slowest.

In the same loan, with no faults, a composite of the whole grid arrived 0.52, 0.51 and 0.56 s after its commit. The calm cycle took 20.8 s and 1,512 processor seconds.
The two beside 40 readers of the composite took 23.0 and 29.5 s, and 1,448 and 1,546 processor seconds. They had stalls of 2.5 and 6.3 s, which other runs have without readers.
So the readers' 225 MB are 1% of a cycle's bytes and cost no processor time that shows, but these runs cannot show a cycle within 5%.
