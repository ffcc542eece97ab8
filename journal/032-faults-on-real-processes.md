# 32. Check the promises from the clients' side, on real processes

Status: replaced by 310

**Problem.** The simulator runs the real protocol, but not the real sockets, threads, files, HTTP or
client. `tests/faults` covers those. It records every call that clients make while a nemesis breaks
a cluster, and afterwards a checker, which has no cluster to ask, holds the record against each
promise.

## Choices

- **Partitions by a proxy, not a firewall.** nftables needs root or user namespaces, and a test that
  is skipped proves nothing. Each node has a loopback address of its own and advertises a proxy, which
  holds one direction's bytes while it is cut. It cannot lose a packet and deliver the next, but
  neither can TCP; and healing delivers every stale message, which is the harder case.
- **A failing disk by `RLIMIT_FSIZE`**, set to zero under a running node. It needs no mount.
- **Progress is demanded while a fault lasts**, not only once it is healed.
- **Most calls go to one node and give up.** The failover client would route round the very node
  whose answer matters.
- **Between faults, wait as an operator would.** Nothing said when a cluster could stand its next
  loss, so `/v1/status` gained `lacking_copies` and `voting`.

## Can it fail?

`test_checker.py` falsifies a true history in twelve ways, and requires a named rule to catch each.
We also ran bugs from `tests/planted` on real processes:

| planted bug | result |
|---|---|
| a stale disk votes | caught, by six rules |
| a shard's totals are added twice | caught, by the digests and the count |
| a mixed read | caught, in three tests of three |
| a node names the newest commit from its own ledger | missed at first; then three of three |
| a batch is acknowledged before its flush | a stall once every disk had failed; cause not confirmed |
| a commit on one copy | **missed** |
| a returning disk keeps its old receipts | **missed** |

A node is stale for only milliseconds after it returns, and random readers missed that. Now questions
are already waiting for it. The last two are invisible from outside, because the lost block is
recomputed from an anchor and is right. Only the simulator, which looks at the disks, catches them.
Killing a process also loses no unflushed write: that takes the simulator, or a real power cut.

## What it found

- A batch id sent again with *other* values was acknowledged, and the values dropped.
- Brief pauses of one node after another stalled two runs in three for good. A node read its duties
  again only when the *number* of absent nodes changed, and placing an iteration again could change
  who was absent but not how many.
- With some disks full, a refusal did not say so.

## Time to resume

`python -m bench.recovery` kills the leader and another node by turns, in mid-cycle, at the
stand-in's size on 16 nodes. It takes the longest wait for any of the next twelve commits. On a
32-core Xeon VM with a load average above 100, at commit 47f567c, the worst of 20 was **1.45 s**; the
medians were 0.70 s for the leader and 0.81 s for the others. A killed process closes its
connections, so this is the easy case: a machine that vanishes must first be timed out.

## A thirteenth node that got no block

`make soak` passed on f635bcc and failed on the next engine commit, 09bc1cd (seed 796523874): a new node had no block
after two minutes. That sequence had drawn 12 nodes and the 1 MiB grid, and so small a simulation keeps to eight nodes
by design. The newcomer got a block only if it happened to inherit the seat of the node that had just been killed.
The test was wrong, and so was the operations guide, which said without exception that work moves to a new node.

In such a cluster the fault now also runs a simulation that is large enough for every node, requires the newcomer to
take blocks of that one within the same limit, and compares its bits with the reference. A first version ran it only
in bursts and checked no bits; a second reader refused that. The next never let it rest, and failed on the same
seed, waiting for every node to count no lacking copy. Its anchors were getting their copies and expiring on time
(6,721 committed, 6,600 the oldest), but there was a new one every second. It now rests for that one wait.
