# 480. An outside check of the archive and the rescue

Status: current

## The problem

The [archive](410-the-archive.md) and the [rescue](420-rescue.md) were written at the same time, each without the other, and the
simulator runs no restore. Somebody who wrote neither listed their promises, read the code for places where two mechanisms meet, and
staged each sequence on real nodes. Results were compared with `stratus.reference`, or with what the first cluster had answered.

## The promises

1. Nothing expires until it is archived, and an expired commit is read and forked with the same bits.
2. A restore brings back every simulation at its last archived commit, with its owner, readers, tags, probes and history. Every batch id still counts once.
3. A simulation that is being restored refuses changes, and an interrupted restore can be repeated.
4. A changed, short or missing file is refused by name, and the other simulations are restored.
5. Only a simulation's readers can read it.
6. A rescued cluster gives no answer from the abandoned tail.

## The violations

Each failed on the code as it was, and is now a test in `tests/archive/test_combinations.py`.

| promise | sequence | what happened | the fix |
|---|---|---|---|
| 2, 6 | go back to a backup of the folders, or rescue; leave a simulation idle; restore | The archive said that it was up to date. The restore gave the abandoned commit 9 and not 3, and left out a simulation that only the abandoned history had deleted | Every epoch writes a catalog. A restore looks beyond the catalog's count only among manifests of the catalog's own epoch |
| 2 | add a probe while iterations beyond the last archived commit have started; restore; add another probe | **Wrong readings, with no error**: the new probe's were shifted by an iteration. Probes must begin in their order, and the restored one began later | A restored probe begins no later than the next iteration |
| 3 | a client calls `cluster.simulation(name, model, initial)` during a restore, as a cycling service does when it starts | It loaded its initial state in place of the archived commit. The restore then called a sound archive damaged, also when it was repeated | The routes for pieces refuse a simulation that is being restored |
| 2 | lower a user's limit below their usage; restore | The restore stopped with a quota error. Each attempt restores the limits, so raising them could not help | Quotas do not apply to a simulation that comes back |
| 4 | damage one definition among eight simulations | The command stopped at the first refusal, with none of the others restored | Refusals are collected |
| 4 | remove the folder of the newest simulation | The restore succeeded, saying that the simulation "had no archived state" | The catalog is written again after an epoch's first manifest of a simulation |
| 5 | read an expired commit; be removed from the readers | The temporary copy stayed readable, for as long as it was being read | The copy is deleted when the readers change or the original is deleted |

For the first, we considered having every simulation write a manifest in each new epoch. That costs two entries and a file for each idle fork at every restart.
One catalog does the same, and no stored format changes.

## What held

- An `Ordered` model on a periodic grid, with empty, wholly dropped, partly dropped, booked and concurrent batches. Forks of forks with another seed,
  `without` and `later_batches`, whose parent was deleted. Every batch that was sent again got its first acknowledgment.
- 9,000 commits and 4,500 batches; and 160 commits with a probe of 5,000 positions. Both need sealing in the middle of a restore.
- A rescue whose tail had a batch, an assignment and 90 archived commits, with probes; then more cycles, a new simulation, expired commits and a restore.

We guessed wrongly that JSON would change the last bit of a probe's position, and that an empty batch would get no file.

## What is left

- A temporary copy is an ordinary simulation of its user's, who can run it. That harms only that user's own reads.
- The report of a rescue calls a simulation `LOST` even if the archive has it. The guide now says so.
- From reading only, we expected a rescue in the middle of a restore to discard the loaded pieces. The simulator found the same for any
  simulation that is loading, and they are now kept ([420](420-rescue.md)). A piece whose every holder is lost is loaded again
  ([490](490-a-rescue-can-be-interrupted.md)).
