# 70. A thousand nodes, again: the profile was not flat

Status: current

[Journal 27](027-a-thousand-nodes.md) ended with "the cost is in each message", and a cycle of 40 to 60 s.
That came from a scale model of 125 nodes and a flat list of symbols. Both misled us. The model hid every
cost that grows with the *size of the cluster*, and the flat list hid that many small symbols had one caller.

So this time we profiled all 1,000 nodes, with call stacks (`-C force-frame-pointers=yes`, `perf record -a
--call-graph fp`). The machine was a 32-core Xeon VM with other work on it, so the figure to trust is the
processor time of the nodes' main threads. Each row is one run of
`python -m bench --nodes 1000 --limit skip --check windows`, with a new seed and a right answer.

## What the stacks showed

Of 1,200 core-seconds in the main threads (loading and one cycle), against 210 in the steps:

| core-seconds | where | why |
|---|---|---|
| 61 | checking that a piece has enough copies | it counted *all* the machines, for each command, on each node |
| 48 | looking for copies to repair | every node read every block of every anchor, after every entry |
| 40 | decoding plans | 9,400 blocks each, and a new plan for each change of presence |
| 22 | reading its duties from the plan | the whole plan, for each iteration |
| much of the rest | waking tasks | each entry woke every open question, at both its ends, to ask whether its source was still the right one |

## What we changed

- **An entry is routine or an upheaval** (`ledger/news.rs`). Committing an iteration where it was placed
  moves no value. Only an upheaval wakes questions and repairs. A mistake here can cost time but no bits:
  a question at the wrong node is still answered "missing".
- Counting machines stops at the number needed; a node finds its seats in a plan once; corrections are
  3 ms apart for each node that has to read them.
- The planner gives small shares far fewer neighbours and blocks (journal 85).

| | main threads | their wake-ups | cycle |
|---|---|---|---|
| before (the time includes loading) | 922 s; 1,211 s | 5.6 M; 6.2 M | 62.8 s; 77.1 s |
| the changes above | 456 s | 2.6 M | 26.7 s |
| and iterations opened 3 at a time, in a window of 6 | 430 s | 2.5 M | 26.8 s |
| or 4 at a time, in a window of 10 (kept) | 418 s | 2.4 M | 24.5 s |
| and huge pages | 452 s | 3.0 M | 28.5 s |
| or a rest of 40 ms whenever the thread has nothing to do | 327 s | 0.9 M | 20.0 s |
| a rest only once it waits 2 ms for a core | 367 s | 1.7 M | 23.8 s |
| the same, in a window of 10 opened one at a time | 382 s | 1.9 M | 25.2 s |
| once it waits 0.5 ms, and writes linger to share a flush (kept) | 303 s | 0.8 M | 19.2 s |

Lingering halved the writers' processor time (47 s to 28 s, in a forecast day). Its effect on the cycle
was within the noise.

## Resting, which had failed before

Journal 27 tried sleeping before each wait and saw nothing. It works now because the work that each *entry*
caused is gone, and what is left is caused by each *wake-up*: among a thousand processes, a thread that
wakes finds nothing in its caches or its TLB.

A rest delays every message, so it is confined to where that is free. The cluster has 100 nodes or more, with
at most 4 MB of a state each; the node has duties, does not lead and has no client; and the system says that
its thread has been queueing for a core. A machine with a node to itself never rests.

The first trial never ended. Every node's timers were late, so the leader gave 4,511 verdicts of "slow". A
rest now counts as time in which the thread was occupied, and such verdicts are rationed.

## Speeds that were only waits

In one review 75 healthy nodes were given speeds of 0.4 to 0.7, and on 8 cores 187 in a cycle. Each revision
made a plan and moved blocks. We guessed at noise, and were wrong: printing the costs showed the same nodes
every time. A node whose writes and answers are small pays the same wait for fewer bytes, so its disk and its
link looked slow. Where shares are thin, only a collapse is now believed. Two runs then made one plan each, and
took 18.5 and 16.4 s (main threads: 283 and 267 s). The cost is that a machine at half speed keeps a full share
there; its arithmetic is a tenth of its time.

Confined to 8 cores, 1,000 nodes took 80 s and made 3 verdicts, so the time is in proportion to the cores. Before
all of this, a run that other work had left about as many took 289 s and made 455.

## Not done

- **Standing questions**, with an answer streamed for each iteration, would save the questions' half of the
  calls. But sharing their packets gained only 6 to 8%, and they need a second kind of call in the link, the
  simulator and the fuzzer.
- **Dropping the post-quantum key exchange** would save about 2% of the cycle. We kept it.
- **The first iteration** still takes 4 to 6 s: some 50,000 handshakes, and moving the state to where the
  storm wants it.
