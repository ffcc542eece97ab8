# 27. What a thousand nodes on one machine pay for

Status: replaced by 70

## The problem

On 200 nodes the threads that drive the protocol and the links took as much CPU as all the arithmetic
(114 s against 113 s in `perf`). A call costs 10 µs when both ends are hot ([25](025-link.md)); here it
cost over 200 µs. The profile was flat: a process that wakes among hundreds finds nothing in its caches.

The 32-core Xeon VM was shared, at a load of 100 to 400. So most trials used a scale model with the
same work a node as 1,000 on 32 cores: 125 nodes pinned to 4 cores, on an eighth of the stand-in, for
20 iterations. The figure is the drivers' CPU time. Unchanged code gave 39 to 48 s; the steps take 10.

| trial | drivers' CPU | kept |
|---|---|---|
| sleeping before each wait, to wake at most every 10 ms; every 30 ms | 40 s; 44 s | no |
| `SCHED_BATCH`, so that a message does not preempt a step | 45 s | no |
| huge pages | 54 s | no |
| fat LTO, in turn with the usual build | 38 and 42 s, against 39 and 48 | no: a build took 10 min |
| blocks four times as large (2.4 a node, not 9.4) | 35 s against 41 | no: balance 1.39, not 1.12 |
| halos and copies on a second, nicer thread (commit 2f64788) | whole process 71 and 86 s, against 52 and 54 | no |
| a question's future in 2 kB, not 30 (commit 1b29633) | 38 and 43 s, against 41 and 42 | yes, for memory |

None of them changes the picture. Fewer wake-ups (190,000 down to 125,000) saved nothing, so the cost
is in each message and not in each wake-up. A node made about 55 calls an iteration and held 160
connections. Of its driver's time, the protocol took 27%, system calls 24%, and handshakes about 18%.
What would help is fewer messages: a larger least share of a simulation for each node.

The 30 kB were found through memory, not time: a leader held 50 kB for each idle follower, where its
link explains 12. Every `async` wrapper stores its argument twice, and four were stacked round each
parked question. The model's leader went from 11-13 MB of heap to 5-6 MB.

## The leader must outlast the first iteration

At 1,000 nodes the first iteration opens over 100,000 connections. In one run of ten iterations Raft
reached term 11, and deposed leaders took up to 9 s to notice. Each new leader then has to shake hands
with every node, which starves it in turn. There were three causes.

1. **Heartbeats queued behind reports**, on a thread that got one share among a thousand. Consensus now
   has a thread and a lane of its own. That thread is seldom busy, so the scheduler runs it promptly.
2. With that mended, **the leader found itself slow** and handed over, eleven leaders in a run: its
   timers were late because it was leading. A slow leader now sheds its blocks but keeps its office,
   for 40 ms for each member.
3. **A starved leader took its own backlog for silence**, and marked up to 692 nodes late in ten
   seconds. Now the time by which a whole crowd is overdue is excused in everyone. The next run had
   one such verdict in its first two minutes, and three leaders in all.

That run still did not finish its 16 iterations in three minutes. It got about 6 of the 32 cores,
unevenly, and nodes kept being found slow. So these changes are shown to remove their causes, and not
to make 1,000 nodes fast: that takes a quiet machine to judge.

Handshakes were cut where that was free: nodes' keys are Ed25519, and the TLS library no longer gathers
CPU jitter as each process starts. Resuming sessions would skip the signatures, but a ticket serves
once, and a node opens a hundred connections at the same moment.

## At rest

1,000 nodes under `LocalCluster`, on the same busy machine:

| | |
|---|---|
| from the call until all have joined | 2.6 to 9.5 s |
| an idle node's resident memory (median) | 18 to 21 MB, of which under 3 MB is not shared |
| an idle node's CPU | 0.08% of a core |
| the idle leader | 0.21 of a core; 66 to 81 MB just after the start |

[Journal 70](070-a-thousand-nodes-again.md) profiled the real thousand, and corrects this entry: much of the
cost was not in the messages, and resting does pay once that cost is gone.
