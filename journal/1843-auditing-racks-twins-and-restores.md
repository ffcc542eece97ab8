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

Each had three shared cores, on a machine with a load of 60 to 200, which is why there are so few faults. Every promise held, but for the run above, which is marked.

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
