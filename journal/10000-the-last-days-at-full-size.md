# 10000. The last days at full size

Status: current

**The question, which only many machines can answer.** Records had three states again on the lab's disks ([10100](10100-a-chain-spends-its-space.md)), and the checks and dense folds were cheaper.
Do fifty such disks keep up for a whole day, where three filled before? And what does the release take, beside 7741e765 on the same machines?

Each day ran at full size, on 50 virtual machines of 8 cores and 32 GB. The sampled iterations were right in all. A window through the first cycle was checked too for 9a307803 and 4681b6fe, and was right.

| machines | build | states | cycles, s | ingest and the first iteration, s | a node's steps, s | flushed, GB | slowest 1% of reads, s |
|---|---|---|---|---|---|---|---|
| Zen 4 | 0f69b86e | three | 24.3, 26.6, 28.6, 29.8, **32.8** | 5.9 to 9.3 | 98 to 104 | 384 to 394 | 0.73 |
| other Zen 4 | 9a307803 | three | 26.6, 24.1, **39.9**, 35.1, 25.1 | 6.3 to 11.1 | 96 to 105 | 389 to 503 | 0.59 |
| the same | 7741e765 | five | 27.6, **30.7**, 28.7 | 7.5 to 10.7 | 104 to 107 | 356 to 362 | 0.42 |
| Zen 5 | 4681b6fe | five | 22.5, 25.5, **28.0**, 22.5, 22.1 | 5.0 to 8.8 | 83 to 93 | 316 to 322 | 0.63 |
| the same | 7741e765 | five | **26.7**, 23.5, 25.7, 25.3, 24.2 | 6.3 to 6.6 | 80 to 87 | 356 to 362 | 0.42 |
| the same | 4681b6fe | five | 24.3, 22.4, **25.8**, 22.0, 22.4 | 6.2 to 7.4 | 78 to 92 | 316 to 319 | 0.58 |

## Three states lost again

The cycle of 39.9 s flushed 110 GB more than the others, nearly all in two seconds, and three nodes were then declared late.
The destroyed node had just been marked down, so the leader set four raw blocks aside for a chain, and no longer five. By our count the chains had spent over four, and so began again with whole records.
Chains of five states end at 3.9, and should be spared that. The anchor, which is also written whole at that limit, would not be. The limit never fell to four in the two later days, so they do not test this.

We did not run the two codings in turn. But three states saved about 5% of a node's steps, which is under a second, and each of their three days on such disks had a cycle of over 32 s.
The job's number is the slowest cycle, so they were reverted. A rule that spends less than its reservation, or a reservation that does not shrink in mid-chain, might keep the gain.

## What the release gains

**On quiet machines it gains little.** Its median cycle is 22.5 s against 25.3, and its slowest cycles lie on both sides of 7741e765's. Its slowest reads take half as long again.
The ratio of 0.63 in [9001](9001-fifty-machines-again.md) came from hosts with more stalls, on which 7741e765 declared up to five nodes late in a cycle.

In the cycle of 28.0 s, ingest ended after 5.4 s, and cores were 64% busy during the iterations. Two nodes were last in 30 of the 50, and one of them had half of the usual work.
A mean node's steps would fit in 10.5 s. So what stands between this and 20 s is ingest, and the few machines whose speed changes within a cycle.

We did not run 200 machines again. The new rule for starved machines acts only from the second cycle, and the first had been the slowest.

## Products on twelve machines

**The question, which one machine cannot answer.** With 96 shares on twelve machines, do 40 readers of a composite slow a cycle by under 5%? Two single cycles had been too noisy to tell.

**Twelve cycles in turn could not tell either.** They ran on Zen 4 with 1c52556d, which had three states, and in half of them a commit waited for over 3 s.

| | cycles, s | median |
|---|---|---|
| with readers | 19.9, 33.3, 25.7, 23.0, 33.8, 28.1 | 26.9 |
| calm | 22.9, 29.0, 25.6, 20.0, 34.1, 24.7 | 25.2 |

The ratio is 1.07. Eleven composites arrived within 0.28 to 0.93 s of their commits, and one took 1.39 s.
