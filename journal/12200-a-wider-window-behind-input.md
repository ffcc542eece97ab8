# 12200. A wider window behind a cycle's first iteration

Status: the first two rules were reverted, as the last section says. The third extends the window of [340](340-slack.md).

**Problem.** On 50 machines at 7eddf217, a disk stalled for 6.6 s in a cycle's first iteration, and the window stayed at six. In two other stalls it stopped at eight. Three rules held it.

| rule | now |
|---|---|
| No iteration is added behind one with new input, whose time and memory are unknown | Its memory is known once it is computed. The window then grows by the iterations that wait for a disk. The wide window of short iterations still waits for the commit |
| A run widens into half of the spare memory | A lone run takes all of it. Admission lets a run fill the pool with its usual window too, so the limit is the same |
| An iteration counts as computed once each runner has reported a cost | A receipt counts too. A twin that had taken its step before it became the runner never reported one, so after a relief or a takeover the iteration was never seen as computed |

The third was found by reading, and has not been seen in a log. At most six iterations start together, as before.

## What it gains alone

Twelve simulated machines, a cycle of 50 iterations of about 0.35 s, and one disk that stalls as the cycle begins. The figures are the seconds added to a calm cycle, in three worlds.

| stall, s | before | with the first rule changed |
|---|---|---|
| 2.5 | 2.2, 0.8, 1.9 | 2.2, 1.5, 0.2 |
| 5 | 4.2, 2.2, 6.1 | 4.2, 3.1, 3.5 |
| 14 | 6.5, 5.0, 5.4 | 6.5, 6.6, 3.5 |

**That is no clear gain.** The mean falls from 3.8 s to 3.5, one world is worse, and one does not change. A takeover gets dearer with the window: it decoded 283 records in place of 104, since twins had overwritten the committed state.
We had expected 1.7 s. The change stays because substitutes need about six iterations of work ahead, and a first iteration's records are the largest. The second rule was not timed alone.

**Not built: a window with no limit.** Records take only 90 MB a node in each iteration, but each state takes 0.65 GB, and new memory costs 2 processor s a GB. Dropping the states between the commit and the newest would
fix that, but readers would see no commit for the whole stall, and a stall at the end of a cycle would cost as much as before.

## Why it was reverted

The audit found it. While batches keep arriving, nearly every iteration has input, so the old rule kept the window at six. With the new one, a slow flush let eight iterations start, and two batches were acknowledged for the ninth.
It had shown no gain of its own. On 50 machines of Zen 4 with stalling disks, a node also peaked at 22 GB with it, against 20 GB in 0.3.0, and nine iterations were open when a rack was lost ([12402](12402-the-forecast-day-against-0-3-0.md)).
