# 22. Simulating the protocol, and what that found

Status: current

**Problem.** The promises have to hold under interleavings that real processes meet once in
thousands of runs, and never twice.

## Choices

- **A hand-written world, not turmoil.** The protocol takes events and returns effects, so it needs
  no simulated sockets or runtime: one agenda of closures drives the real nodes on real stores. A
  seed, with up to 40 simulated seconds of faults and then healing, takes about 0.6 s of a busy
  core of a 32-core Xeon VM.
- **The log is a model of its contract.** It loses and delays proposals and lets deposed leaders
  believe in themselves. The real consensus has its own simulation (16). The two meet only in the
  fault tests on real processes, so a misreading of that contract is this simulation's blind spot.
- **Models made of hashes.** Any wrong bit, missing halo cell, repeated observation or wrong order
  changes the digest, on grids of a few hundred cells.
- **Checkers look at disks, not at claims.** At the entry that commits an iteration or records a
  batch, they count the machines whose flushed records decode to the reference's cells. Reading
  every disk afresh at each commit cost 3.3 s a seed, so disks are now read at each start and
  fault, and confirmed writes are added in between.
- **A destroyed disk leaves a ghost** that counts only until the ledger has heard of a newer
  process there. Without it, every disk lost between a receipt and its commit is a false alarm.
- **Each seed draws a few kinds of fault**, and its own speeds of network, disk and processor.
  Faults are timed by counting events, which lands them in the middle of work.

## What it found

No run has committed or served a wrong bit. Nearly every bug was a way of stalling for good, or of
keeping too few copies of something that cannot be recomputed.

| seed | what happened | now |
|---|---|---|
| 40 | Every voter was marked late, so each new leader handed over at once: 6,800 terms in seconds | A leader stays for a second, and needs a fit heir |
| 53 | A drained node learned of its departure from the feed before the reply came, and never exited | One place decides to stop |
| 189 | A fork from a commit that only a reader's lease kept went on **without its live batches** | Such a commit can be read, but not tagged or forked |
| 245 | Such a commit lost both copies, and its readers waited for ever | It has then expired |
| 2032 | One machine ran out of time on every step. A second computed the block, but one receipt is no commit. Reading that code showed that it could also pass, through a shard, for the two machines that halt a simulation | It is marked late; a shard's failure is not the runner's |
| 5765 | An iteration was placed again with other nodes absent, but as many. A node compared the counts, missed its new steps, and waited for itself | It compares the sets |
| 5579 | A drained voter left on the word of an earlier leader's list, and **took the majority with it** | The present leader has to be able to spare it, by the [full list of seats](016-simulating-consensus.md) |
| 3303 | Two flipped bits took both superblocks, and at the next start the whole disk | Sixteen copies |
| 20 | Nodes that the leader heard, but that could not hear it, were given work again and again | A report shows that its sender knows that it was late |
| 3009 | Every voter that a node knew was replaced while it was cut off. It never found the cluster | The leader calls nodes that are down |
| 4938 | A disk took 8 s over each flush, which left the others no work to compare speeds by. One that hung was never noticed either | The only flush in the cluster is late; a node with a hung disk falls silent |
| 7090 | Leftovers of an unrecorded upload completed an initial state with two copies | It needs all its copies |
| 26690 | Two machines died just after a fork was logged, with both copies of its first commit | The copies come before the fork |
| 102755 | A replay needed a block whose only holder was cut off from just the node that needed it | Such a commit is given up for an earlier one |

Healing everything before requiring progress hid four of these (2032, 20, 4938, 102755). They appeared once
each run also had to make progress round one node that *stays* broken.

A seed replays only on the code that it ran on. All are kept in `tests/seeds.rs`, and all of the
bugs but 5765, 7090 and 102755 have a test that builds the situation by hand.
([Entry 120](120-seeds-that-guarded-nothing.md) later replaced the seeds.)

## Where the simulation itself was wrong

About half of the failing seeds were its own mistakes. The ones that changed what is required:

- It damaged two machines of three, where only five or more are promised to survive two. It also
  took repair to be over while a simulation was still loading.
- It began the lasting fault before lost voters had been replaced. Their replacement is now required.
- It did not count the disk of a node that joined in the very entry that committed.
- It took a node that had stopped with nobody to hand over to as gone for good, and gave some new
  nodes only seeds that then left. The first was a fault of the system too: such a node exited just
  as a drained one does, so an operator could have made the same mistake. It now exits with status 3,
  and the simulation requires that a node which reports success is gone.

## What an outside review made strict again

A reviewer who had written none of this read every change that replaced a test, and found several
looser than their reasons called for. These are the replacements, and what each is now.

| replaced | too loose because | now |
|---|---|---|
| The disk of a node that joins in the committing entry counts | A moved disk could count as two machines | Each disk counts once |
| A node whose seeds have all left is restarted with new ones | It also rescued members, which have to recover by themselves | Only a disk that has never joined from that address, and whose seeds lead to no member (two such nodes can be each other's only seed); `docs/guarantees.md` states the limit |
| A node whose reads fail is not started (0152225) | The store never met such a disk | It is started, has to refuse, and may not change a byte |
| Idle nodes may have one more call for each absent member (d754691) | It held for every node, and counted members that were gone | Only the leader, and only for those that are down |
| A scenario waits for each heir to join before it drains a node (fdafefb) | The other order went untested | Both orders. In the other, a node that stopped with nobody to hand over to is asked again |
| Two disks are damaged at once only among five machines or more | Smaller clusters may stop then, but may not be wrong | A run that ends with four machines goes on to lose two, with every check but those of progress and repair |
| The lasting fault waits for the voters to be replaced | It took the leader's word for how many, and was skipped with fewer than three | Five, three or two by the number of machines, each on its own. Every node has to answer after each healing |
| A batch is owed the lesser of the copies due before and after its entry (e5ba78e) | Not changed: one entry can record a batch and also change how many machines are staying | The same |
| A node that stops has left only if it is gone, not if it is down (fdafefb) | Not changed: one that is down still has data to bring back | The same |

Asserting that the scenario of the starved shard has shards showed that one of its six seeds had
none. It now also runs with four times the crowd, which has to be divided. The soak on real processes
destroys two machines of five as well as of seven. The stricter checks found no fault in the system
in seeds 0 to 2,999.

The review asked that only disks that have never joined at all be given new seeds. Seed 24333 failed
that: a disk moved to a new address, and everyone that it knew left before it got in. Neither side
then has the other's address, so the limit covers moved disks too.

Seed 3589 started a node on a blank disk whose reads fail, which it cannot know until it reads. That
damage left no ghost, and now does.

In seed 3162 a piece of an initial state was never acknowledged, but counted as loaded
(`Ledger::pieces` asked for two copies), and then had none, once two destroyed machines were given up.
The client had sent nothing for it and waited for ever. A piece now counts as in only with all three.

## The checkers can fail

`make planted` applies each patch in `tests/planted/` to a copy of the source. Seeds run from 0.

| planted bug | first seed to catch it | by |
|---|---|---|
| commit on one copy | 0 | a block on one machine at its commit |
| acknowledge before the flush | 1 | a batch flushed on too few machines when recorded |
| give a receipt before the flush | 0 | a block on one machine at its commit |
| release what a kept block was coded against | 0 | a block that no disk can decode |
| apply a halo's observations twice | 1 | the reference |
| add a shard's totals twice | 5 | a halt that the reference does not have |
| serve a mixed read | 2 | the reference |
| keep an old disk's receipts | 2 | listed copies that are never really rebuilt |
| serve an old commit as the newest | 4 | the log, as it was when the client asked |

Letting a stale disk vote is planted in the consensus crate, and caught by its simulation.

## Not covered

A disk that is only just large enough is covered by one scenario, in which the run finishes, but
only after much replanning. Memory is checked by counting values, not bytes. A message's time does
not depend on its size, and clusters have at most 24 nodes.

## The last full run

`cargo run --profile soak -p stratus-simulator -- --from 100000 --seeds 10000` took 96
minutes of processor time, at commit 47f567c. One seed failed, 102755, and passes with its fix.
After that fix, at commit 0b73fcb, 3,000 more from 200000 all passed.

## Two failures of the harness in a later 10,000

- Seed 1798782119041391: a job of 1.8 s began while its processor was a hundred times slow, and kept that
  speed for 200 s after the healing, on two machines where nobody could take over. A job now takes up the
  processor's present speed at least every minute.
- Seed 1798782119040668: two nodes were removed by their operator while cut off, and everyone whom they
  knew then left. The leader does not call a removed node, so such a node is now given new seeds.

Seed 3162 no longer failed once other changes had shifted its schedule, so it does not prove its own fix.

## Removed is not drained

Seed 1798793058832666, one of 10,000 on 746a5f1, had an operator remove a silent node just as it began to drain. The
node took "draining and gone" for "has left", and exited with status 0 while it still had a vote. The ledger now
records that a node left by its own word. One that was removed joins again, and drains properly.
