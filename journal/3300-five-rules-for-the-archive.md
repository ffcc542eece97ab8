# 3300. Five rules for the archive

Status: current

Outside tests showed 45 ways to break the archive, and many lost data in plain use. Most came from answering one question in several places.
Journal 3301 to 3331 have the single bugs.

| rule | its one place |
|---|---|
| One set has the promised commits | `Ledger::promised` |
| Nothing is reported or deleted before a catalog says so | `list_author`, `release_folders`, `publish_releases` |
| Only a missing or wrong file is damage | `Fault`, `unless_damaged` |
| A term needs a common ancestor, and no unknown pruning | `take_over`, `succeed` |
| An id is not an identity | `Simulation::identity` |

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| A manifest that is due at a restart | It is written again under the new author | Advancing with the next catalog needs a second watermark, which expiry and every report would have to tell from the first |
| What makes an identity | The id, and the epoch in which the simulation was made | A random number for each needs a new field in two commands. Epochs are random already, and a history that goes back begins a new one |
| The count of prunings after a restore | Only catalogs since the restore's own term are compared | Copying the count would not cover a cluster that an earlier release has restored |
| A deleted simulation's record | The ledger keeps it until a catalog is written | Comparing two catalogs loses it if the older is damaged, and misses the last change of readers. It remains for what the ledger never had |
| Old batch ids | They are copied before the restore goes on | Checking every page while planning would hold one request for the whole read, and new batches would still need the archive |
| A shared folder | 200 lines of our own | A limit around `object_store` is released when a call is given up, though its thread stays blocked |

The archive's format is now 4. It adds only fields with defaults, and longer names for the records of deletions, so format 3 is read as it is.
The first catalog marks the archive, and an earlier release then refuses it.

## Tests

`tests/archive/test_random_histories.py` runs real nodes on an S3 server in memory that refuses, loses and repeats requests. It draws runs, tags, prunes, deletes, undeletes, restarts,
restores and returns to a backup, and restores a copy of the store after each step. It draws no rescue. A seed of 20 steps takes about a minute, so thousands of seeds are out of reach.
That would need the crate to run on the simulator's clock. Each rule has a planted bug, `archive-*`, which a test of its own catches.

## What is left

- A request to delete that a store delays for long could still remove a file that `--at` and the same inputs have written again under the same name.
- The files of a history that `--at` or a take-over gave up stay until their simulation is pruned.
