# 4300. A block that was left out of its commit entered the next one as a halo

Status: current; replaces the last finding of 329, and what 470 accepted of it

Area: leaders and links

**Who found it.** The simulator, with seed 1005301170. The fault was then narrowed until it could not show (K14, K65).

**How it showed.** A faulty machine served a wrong block of iteration 4 to its neighbours, and gave no receipt. Another node computed the block rightly, and 4 was committed with that.
Commit 5 had the wrong halo, so it did not follow from commit 4 (P9). A runner whose receipt was lost did the same beside a sound twin (K15).

**Cause.** A block was named by its iteration, and nothing recorded which result of that name a step had read.

**Fix.** A halo comes with its block's digest. A record's label has the sum of the digests that its step read, so the sum travels with every copy, and is reported with each receipt and failure.
A step uses shards only if they read the same. If the previous commit lists its blocks' digests, which it does whenever a block may have had two results, the leader compares the sums before it commits,
fails or disputes the iteration (`coordinator/inputs.rs`). If one differs, the open iterations are abandoned and computed again.

| option | why not |
|---|---|
| serve a halo only after its commit | every iteration would wait for a flush and an entry of the log |
| abandon the window after every takeover | each takeover would cost a window, and add a row to the ledger for good |
| the reader reports what it has read | it can die after its second holder has copied the result |

A verdict or an abandonment could also share its entry with the recovery's decision to replace the same run, which would have left two heads. That was found by reading; the recovery now waits for the next tick.

**Cost.** About 10 bytes for each box of a halo, receipt and label. If an open iteration is divided into other blocks, the sums cannot be compared, and the iterations after it are computed again though nothing was wrong.

**Tests.** `wrong_halos.rs`, whose three scenarios each committed a wrong iteration 5. The random fault no longer cuts the faulty machine's outgoing links.
