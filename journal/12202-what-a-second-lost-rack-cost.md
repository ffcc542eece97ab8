# 12202. What a second lost rack cost

Status: measured

**The question.** On 50 machines at 7eddf217, a calm cycle took 26.7 s, and two cycles that each lost ten machines took 36.8 and 48.3. Where did the second one's 21.6 s go?
The gaps are from the logs. The lost seconds are estimated from them.

| when | the gaps, s | lost, s | cause |
|---|---|---|---|
| ingest | | 0.6 | |
| the first iteration | 5.9 in all | 3.7 | One disk stalled for 4.4 s, and the window stayed at six |
| 2 to 25 | 1.8, 1.0, 0.9 | 3 | One node was last again and again |
| 26, the loss | 5.1 | 4 | The takeover |
| 40 to 43 | 1.3, 5.4, 1.6 | 7 | Every chain began again at once: 75 GB in 3 s. Disks stalled, and one node was taken over |
| 49 | 2.4 | 2 | The same, with 47 GB |

The lost cores are within those figures.

**The largest part came ten seconds after the loss.** The rack was then declared down, its disks no longer counted, and the room for a chain fell from five raw blocks to two. Every chain was already longer.
Six iterations later the new chains had filled that room too. The first lost rack did the same, from six blocks to three, with gaps of 3.0, 3.6 and 2.5 s.

**The takeover has little to give.** We guessed that a few nodes were decoding chains. The 5,257 records were nearly all decoded in the first second. Each node then fetched about 220 MB of cells and 100 MB of rows, and served as much,
and the median node was still fetching after 4.4 s. That is the lost rack's second copies, spread evenly over all the links.
