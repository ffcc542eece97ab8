# 9500. Reads with no lease, and what is newest with no entry

Status: current. It continues [8403](8403-the-long-gap-on-one-machine.md).

**Problem.** A window of 100 x 64 x 64 values cost the nodes 25 ms of processor time, half of it for two entries of the log: a lease and its release.
On a forecast day, a typical read took 0.14 s and the slowest 1% took 0.57. A lease waits for the entry in flight, and then for its own flush on busy disks.
Forty readers also lease every commit, so that no step can write over a superseded state.

## The design

1. **The leader says what is newest after a round of calls to the voters,** and logs nothing. This is Raft's ReadIndex. Every HTTP request that must be current now uses it, and no longer an empty entry.
2. **`GET iterations/newest/cells` reads in one request, with no lease.** If a holder has dropped the commit, the node begins again with the next. It takes a lease after three attempts or 5 s, or for over 8 MiB.
3. **A node redirects a reader** to the node that holds at least 256 KiB more of the window, if the reader allows that.

| other option | why not |
|---|---|
| A lease of the leader's on the clock, in place of the calls | A paused machine's clock may stop, and no other promise depends on clocks |
| `sim.read()` takes no lease until its first large read | `before = sim.read(); sim.run(...); before.load()` would then need a replay, or find the commit expired. So the lazy Dataset keeps its lease, and `sim.window` is new |
| The leader keeps a lease in its memory, and logs it with the next commit | A leader that is lost in between breaks P6 |
| The client keeps a map of the holders | It is stale after each plan, and has 32,000 boxes with 1,000 nodes. A redirect is one small request |

## Why it is right

**Never an older commit.** Nodes learn entries only from a leader's coordinator. So whatever a client was told before its request began, either this coordinator had applied it,
or a later leader had been elected. The voters rule that out. They are called after the request has arrived, and counted by the same rules that admit a restarted voter, so an old disk confirms nobody.
The node then takes the entries that it lacks, and reads a commit at least that new.

**Whole, and never other cells.** A lease never made a read whole. It only keeps the commit from being dropped. Each block is asked for by its iteration, from a holder that the ledger lists,
which gives those cells or says that it lacks them. Parts of two attempts are never joined. An attempt goes on after its commit is superseded,
and is then exactly a read with `if_stored` at a node whose ledger lags, which has always been allowed.

**Rights.** The token and the list of readers are checked again, against the ledger that named the commit.

The simulator compares each such read with the reference, with its digest, and with what had been committed when it began. The simulation of consensus checks that no leader is confirmed after a later one's election.
The audit holds each to the promises of a pin and of a read.

## What it costs

`python -m bench.reads`, with 40 windows a second from eight idle nodes, on four cores of a very busy Ice Lake Xeon:

| | the nodes' processor time, ms | a typical read, ms | the slowest 1%, ms |
|---|---|---|---|
| before | 25.0 | 27 | 52 |
| a lease, and the redirect (`sim.read()`) | 21.6 | 19 | 82 |
| no lease (`sim.window`) | 8.0 | 11 | 18 |

The nodes' processor time for a read, in ms, on 32 cores of an AMD EPYC, in three runs. The host was quiet only in the last.

| window | a second | with a lease | with none |
|---|---|---|---|
| 100 x 64 x 64 | 40 | 20.5, 16.4, 19.4 | 6.9, 5.8, 6.0 |
| 100 x 64 x 64 | 400 | 15.4, 12.1, 13.1 | 6.3, 6.8, 6.6 |
| 1 x 64 x 64 | 400 | 8.1, 7.7, 7.8 | 2.05, 1.81, 2.03 |

A run of 150 iterations took 2.62, 2.03 and 1.95 s alone. Beside the large windows it took 2.26, 2.34 and 1.96, and 2.67, 2.76 and 2.20 if they took leases.
The one client was asked for 400 a second, and fell behind by 0.6 to 0.9 s.

**The target of 2 ms is missed** for the large window, and by a little for the small one. Cutting the window from its blocks is 21% of what is left, clearing and joining the parts 10%, and the calls to the voters 13%.
Prefetching in the cut saved 0.3 ms in a trial, and is left out. The slowest 1% of a forecast day on many machines was not measured here.
