# 1760. Where a forecast day's cores wait

Status: current

## The question for separate machines

At full size, cores took steps for only a third of the iterations' time ([1692](1692-fifty-machines-of-eight-cores.md)).
One box has neither the cores, nor links that cost processor time, nor machines of different speeds. So, on up to twelve machines with 8 shares each:
which node does each commit wait for, and what is that node doing? With six, the slow and the lost node are a third of the cluster, which hides the rest.

## The roofline

A machine runs 40 million cells and is the twin of as many. Steps took 86 processor seconds a cycle, and got 6.3 of the 8 cores: **13.6 s**.
A new holder's first four records take about 24 bytes a cell, where steady ones take 1.1. A lost node held two shares, so a takeover sends 2 GB.
Eight partners with links of 300 MB/s need **0.8 s** for that. An anchor is 0.8 GB on each disk, or **0.4 s**.

## Three runs

    STRATUS_LOG=info,timeline=debug python -m bench --hosts ... --shares 96 --scenario forecast-day --seed 11
    python -m bench.timeline LOGS

A and B ran in turn on the same twelve VMs, and C on twelve others. Each ran once, and its sampled iterations were right.

| seconds, in each cycle | A: before | B: six open iterations and long chains, forced | C: f59e8bc3's rules |
|---|---|---|---|
| the cycle | 38.7, 36.3, 39.0 | 36.5, 30.2, 29.8 | 26.1, 23.2, 23.4, 25.3, 25.5 |
| iterations 6 to 25 | 8.1, 9.9, 9.9 | 6.7, 6.8, 6.0 | 5.4, 6.1, 5.3, 6.4, 6.4 |
| 26 to 35, after the loss | 11.2, 9.4, 9.4 | 11.4, 7.1, 9.0 | 4.9, 4.0, 5.3, 4.7, 5.3 |
| 46 to 50, with the anchor | 2.4, 3.0, 2.4 | 2.0, 1.8, 1.6 | 2.2, 2.2, 3.0, 2.9, 3.0 |
| GB flushed | 121, 121, 162 | 89, 89, 92 | 88, 89, 89, 89, 90 |

C also had an allocator that reuses its pages, which mostly shortens iterations 1 to 5. Its changes were not timed alone; the figures below are read from the timelines.

## What the timeline showed, largest first

1. **The takeover, 5 to 8 s, and now 1 to 2.7.** See [1761](1761-a-takeover-uses-every-link.md).
2. **Backup steps, about 4 s.** Six to eight times a cycle, every node stood still for 0.5 to 0.8 s, and each time some node had fetched 35 MB of rows.
   The runner had put off a step of 0.1 s, for a helper that first needed a million rows. They had already failed to pay on one core
   ([341](341-deleting-backup-steps.md)) and on one box ([1540](1540-twins-by-cost.md)), so they are deleted. Commit eb704a4e has them.
3. **The disk's budget shortened the chains.** Leases had half of the spare space, and every anchor took more. Chains could grow to 3 raw blocks, then 2, then 1,
   and a cycle needs 4.2. A new chain flushes 1.7 GB more on each node. That is why later cycles were slower; memory was not the cause.
   Half of so little space never holds a second chain, so the leases lie in the run's own. That may now take up to 6 blocks of the shared space.
4. **Two open iterations hid nothing.** The window was counted in raw states, although an open iteration's records are a tenth of that, and its states are
   those that the codec keeps anyway. The same space now holds as many iterations as the last commit's records allow, if admission finds memory for six.
5. **Repair ran through the next ingest.** Two copies at a time made 70 MB/s, so an anchor's third copy outlasted the pause between cycles, and took 280 MB of each link beside the batches.
   With a copy for each thread it makes 150 to 350 MB/s and is mostly done in 4 s. It yields while batches arrive.
6. **One machine set the pace, by 12%.** Its speed returned to 100 again and again: a rule meant for slow disks raised any speed while all nodes were busy, as they now are.
   A fall also took ten samples. Too small a share idles one node and too large a share all, so the node that all wait for now forgets its earlier samples. This came after C, and is not timed.

The leader was also spared at 50 working nodes and not at 49, so at full size the slow node made it fetch two shares. The threshold now grows with its threads.

## Copies or twins

`python -m bench --nodes 4 --shares 2 --cycles 2 --seed 5`, on eight cores of a machine whose other cores were overloaded. These are second cycles, in seconds, and every answer was right.
Commit 46eaa4a4 has the switch that forces either.

| links | the planner | it chose | copies | twins |
|---|---|---|---|---|
| free | 2.5, 3.8 | no twins | 5.5, 3.6 | 6.5, 8.5 |
| `--link-mb-s 40` | 7.4, 6.7 | 64 twins, where forcing gives 65 | 11.9 | |

The planner takes the better side. But one choice varies by a factor of two here, so this does not show 5%.

## Not built

- **Writing the anchor as a difference, and whole afterwards.** It would save 0.8 to 1.6 s here, mostly because the lost node's blocks cross links whole. But it only moves
  the bytes into the next cycle, and an anchor would depend on a chain meanwhile.
- **Staggering the ends of chains.** With one chain a cycle, the only end is the anchor, and the next observations make the history useless there anyway.
- **Copies for some calm blocks, to use the idle links.** A calm cell's record costs 7 ns of processor time in the tunnels, and its step about 13. Ten steady
  iterations took 2.5 to 3.6 s with a fifth of the twins replaced by copies, after the loss, and 2.7 to 3.2 s before it. That is on a tenth fewer machines, so a
  mix may gain up to 10% until steps are faster. It would lengthen the anchor by as much.

**Wrong guesses:** that a takeover was slow for lack of connections, and that it was slow because it fell on the end of a chain. B had no such end, and gained nothing there.
