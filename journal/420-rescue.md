# 420. A rescue founds a new cluster from the newest surviving ledger

Status: current

## The problem

Three of five voters were wiped in a cluster of seven. Every block of the newest commit was on a running node, and each of those
nodes had the ledger in memory. Yet `stratus export` gave no answer in a minute, and the documented remedy was to make a new cluster.

## Options

| option | why not |
|---|---|
| force a smaller membership on a surviving voter, as etcd's `--force-new-cluster` does | it needs a surviving voter. Terms and voter ids are used again, so returning voters can outvote it |
| let `declare-lost` name a majority | the same, and it would put a step that loses entries inside the crate whose promise is that none is lost |
| a start-up option, or a file that orders the rescue at the next start | a forgotten option or a copy of the folder repeats it ([330](330-a-declaration-is-sent-to-the-running-voter.md)). Stopping a node also destroys its replica, which may be the only ledger |
| serve reads from a replica with no leader | it saves an export, and not the cluster. Such a read can also be stale without saying so |
| only begin an epoch | the returning nodes' epoch is an ancestor of the new one, so they would be accepted ([205](205-epochs-for-restores.md)) |
| **found a new cluster, whose first snapshot is the surviving ledger** | chosen |

## How it works

The command surveys every node, and picks the newest ledger. That node becomes a founder, with a new cluster id. When it leads, the
other survivors take that id. Its first entry begins an epoch, as after any start of the whole cluster. A node obeys an order by changing
its folder and replacing its process, so all that follows is the well-tested restart. An order names the process's random number, so it
works once. [490](490-a-rescue-can-be-interrupted.md) makes the change of the folder atomic. Consensus gained two functions: one reads a voter's log, and one writes a founder's.

**Which ledger.** A voter does not store its commit index. But each entry's basis is an index that its leader had applied, so a log
proves that all but its last entry is committed. Ledgers are ranked by that index, and then by their length. The last entry is kept,
because it was probably acknowledged. That is safe even if another entry took its place: a commit in it rests on an iteration that a
committed entry started.

**The abandoned tail.** Unlike a restored disk, a survivor's disk can be newer than the ledger. It may have iteration 4 computed with a batch
that the ledger lacks, and a node reuses a record of an open iteration by name. Indexes, incarnations and simulation ids skip 2³², so parcels, files
and simulations are never confused. Iterations cannot skip. Our first idea was to delete the newer blocks during the rescue, but a release
is not durable, and a node that is added later would miss it. So the ledger records each simulation's newest commit at the rescue, and every
join discards the later blocks whose `stored_at` index is from before the rescue. Comparing `stored_at` with the old ledger's last index is
not enough: a second holder with an older replica stores what a runner with a newer one computed.

**Voters that return.** A new cluster id makes the two clusters ignore each other, but clients have the URLs of both. So a rescued node's
headers also name its former cluster, and a node of that cluster that reads one stops for good. The rule about blocks makes it safe to add
such a node later, so the same command does that, which also resumes an interrupted rescue.

## What it cannot do

- A quorum of old voters that reaches no rescued node still works. No message can prevent that; the operator must know that they are off.
- Only voters store the ledger. If all their disks are gone and every other node has restarted, nothing is left to rescue.
- Batch sequences and iteration numbers after the rescued ledger are used again, since both must be consecutive. A client that remembers
  them from the tail must be restarted. A batch that is sent again under its id is taken again.
- A batch that is on surviving disks but only in the tail is not recovered. Its parcel does not say which simulation or id it had.

## Tests

One seed in about ten of the random simulation copies the log and the checkers under load, runs on for up to 10 s, and rescues from the copy with
the disks as the tail left them. No checker was changed. The simulation has no message headers or folders, so `tests/cluster/test_rescue.py` covers those with real nodes.

A sweep of 4,000 seeds then found one defect (seeds 1015300099 and 1015500363). For a simulation that was still loading, the rule
discarded every block, and so also the pieces that the rescued ledger listed and that a client had been told were durable. Those are now kept.
