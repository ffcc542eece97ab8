# 1843. Auditing racks, twins, restores, the service and upgrades

Status: current

**Problem.** No audit had a rack, a twin, an archive or the cycling service, so P79 to P84 were checked only by their authors' tests. No audited batch was large enough to be passed along a chain of holders.

| what | how, and why so |
|---|---|
| racks | Labels are dealt in turn, so that names do not follow racks. A rack that loses power closes no connection |
| twins | The proxies cap each link. One link test at the start gave twins in only 3 of 22 plans. Repeating it gave 57 of 58 |
| twins that disagree | `ptrace` sets one node's rounding mode, so the product needs no switch for it. It runs alone, since a block with no twin is not protected |
| restores | Every node is killed and a new cluster is restored read-only, so one record holds many restores. Experiments also delete and undelete their simulations. The soak test covers the change of owner |
| upgrades | The earlier release's own Python writes the folders, and is killed during a run |

## What it found

An undelete failed with "the archive is damaged" while the archive's folder was away. A restore also takes a missing manifest for the end of the history, so at the wrong moment it could have
brought back too little. A simulation's file now counts as missing only while the archive's marker is there. The same run reported wrong analyses, which was the audit's mistake: it had not given the service `--iterations`.

## Runs

Each had two or three shared cores, on a machine with a load of 60 to 200, which is why there are so few faults. Every promise held, but in the two runs that are marked.

| engine | options | seed | requests | faults |
|---|---|---|---|---|
| before 0acb53f1 | `--scenario archive` (failed) | 524175 | 12,845 | 9 |
| before 0acb53f1 | `--scenario racks` | 281964 | 6,673 | 3 |
| before 0acb53f1 | `--scenario twins` | 175937 | 4,329 | 3 |
| before 0acb53f1 | `--wrong-twin` | 54465 | not counted | 1 |
| before 0acb53f1 | `--upgrade-from` bce1a305 | 339258 | not counted | 1 |
| 5c73a626 | `--scenario archive` | 872737 | 8,018 | 2 |
| 8fa03cff | `--large-batches` | 191059 | 280 | 6 |
| 8fa03cff | `--scenario twins` | 945470 | 10,938 | 5 |
| 95e7c5ff | `--large-batches` | 151557 | 265 | 6 |
| 95e7c5ff | `--large-batches` | 399349 | 264 | 6 |
| 95e7c5ff | `--wrong-twin` | 540825 | not counted | 1 |
| 95e7c5ff | `--scenario storm --nodes 6 --forecast` | 766574 | 17,144 | 6 |
| 95e7c5ff | `--scenario tight` | 846676 | 10,122 | 9 |
| 0f8e2609 | `--scenario racks` | 162421 | 8,877 | 4 |
| 0f8e2609 | `--scenario archive` | 242937 | 12,228 | 5 |
| c0273dcd | `--scenario memory` (failed) | 924720 | 15,394 | 4 |
| before journal 1700 | `--scenario memory` | 924720 | 17,073 | 4 |
| near 2e15a96f | `--scenario small --nodes 34` | 78862 | 9,748 | 6 |
| 0956b062 | `--forecast` | 16258 | 11,107 | 2 |
| 0956b062 | `--scenario archive` | 761884 | 9,742 | 4 |
| 0956b062 | `--scenario archive --faults restore_elsewhere kill` | 259437 | 4,969 | 6 |
| 0956b062 | `--scenario racks` | 110127 | 5,098 | 4 |
| 0956b062 | `--scenario twins` | 170919 | 5,966 | 4 |
| 0956b062 | `--scenario memory` | 301234 | 10,094 | 6 |
| 0956b062 | `--scenario memory` | 924720 | 12,835 | 4 |
| 0956b062 | `--scenario pair` | 634678 | 4,922 | 9 |
| 0956b062 | `--large-batches` | 332273 | 263 | 6 |
| 0956b062 | `--wrong-twin` | 302060 | not counted | 1 |
| 0956b062 | `--upgrade-from` bce1a305 | 597594 | not counted | 1 |
| 84e78614 | `--scenario storm --nodes 5` | 455604 | 4,614 | 4 |
| 84e78614 | `--large-batches` | 550066 | 276 | 6 |

## Open

**P60 was broken, and the cause is not known.** With `--scenario memory --seed 924720 --duration-s 80`, a node of c0273dcd peaked at 130.7 of its 128 MiB. The next highest peak was 113.
The same seed then passed on the engines before and after it. A seed does not repeat the timing, and nothing was changed to fix it, so those runs do not close this.
On 049bf3bd it broke in three runs of four, with peaks of 135, 138 and 151 MiB. Every other promise that was checked held.
So it is probably a regression since eb704a4e, which was tried only once. The allocator's settings and the shared flushes changed meanwhile.
[1900](1900-a-chain-is-decoded-in-passes.md) has since found the cause, which was neither.

Not audited then: more than 34 nodes, the scenarios `disk` and `shared`, and an upgrade from 0.2.0. [1960](1960-the-audit-of-release-0-3.md) has those.
