# 350. Test a doubtful link with bytes that no iteration waits for

Status: current

All runs: 16 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load`, with one machine's link capped at
60 Mbit/s. That machine runs no client. A calm cycle takes about 26 s. [353](353-the-cost-of-each-fault.md) has the final figures.

**Problem.** A slow link cost up to 29% of a cycle, and the aim is 15%. Losing one node of 16 costs 7%. We expected the rest
to be late detection ([270](270-overhead-explains-busy-time.md)). The leader's log of two runs of 9c3e70b showed a second cause.

| the link is capped | what happened | cost |
|---|---|---|
| before loading | The node was found during loading, and returned twice, because an idle link looks healthy. Its third quarantine ended in iteration 2. It got a twentieth of a share, and those 15 blocks had to cross its link | the cycle took 28.3 s; about 2.3 s went on moves after its return |
| in iteration 32 | It was found after 3.5 s. It returned 5 s later, and got 14 blocks for the last three iterations | 30.2 s, after a calm 24.7 s; the return cost 1.1 s |

The only test of a link was to give it work. Each such test risked a second of every node's time, to gain 0.3% of the cluster.

## Options

| option | why not |
|---|---|
| A longer quarantine | It ends some time, and the same test follows |
| Add no weak node within a cycle | The node still joins the next cycle, and takes batches and parcels. Not built |
| The node refuses parcels and postpones its fetching while its link is full | Both follow from being degraded, and neither stops it from being given blocks. Not built |
| Test every link in turn, all the time | It would find a link that failed between cycles, but an idle cluster would move data for ever. Not built |
| **The leader tests the nodes that it doubts** | Chosen |

## The design

In a *trial* the leader sends 2 MiB to the doubtful node and to a healthy one, at the same time. Each flushes the bytes and sends them
back. The doubtful node fails if it needs over three times as long, plus 50 ms. After three failures in a row it gets no work until
it passes. Healthy nodes took 25 to 100 ms, and the capped link 590 ms or more.

- **Who is tested.** A node that is degraded for slowness or failed links, every 3 s. A node whose link or disk stands out in one interval.
  A node whose report was late although its process was running, which is how a choked link first shows.
- **A trial can only keep work from a node.** It never ends a quarantine early, so the other rules are unchanged.
- **Trials exclude at most one node in 16, and one more.** A second site with a long round trip must not be shut out.
- **A node whose processor is occupied does not fail,** for the reason in journal 270.

## What went wrong on the way

- **A busy healthy node let the slow link pass.** During ingest the healthy node can need 700 ms. The slow node kept up with it, and
  was given work in the second cycle. A node that has failed is idle, so it is now compared with the best recent time.
- **The first trigger was a link that is busy for two thirds of an interval.** Healthy links are that busy in a cycle's first iteration,
  and a calm cycle had six to eight trials. The link now has to stand out from the other nodes' links. A calm run still has a few
  trials, while the state is loaded and batches arrive. None led to a verdict.

**Left.** A link that fails while iterations run still stops them until the verdict, and the takeover follows. A node that is stopped for
90 ms in every 100 often passes a trial, so that case remains with the cumulative sum.
