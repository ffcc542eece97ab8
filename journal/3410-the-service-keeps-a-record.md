# 3410. The service keeps a record, and the ledger confirms a file's parts together

**Problem.** An outside test of the cycling service showed 46 bugs, and two more tests showed 7. Nearly all came from
three things. The journal had names and no contents. An exception's type decided whose fault it was. And "no room" was
waited out with the cycles stopped, though only cycles free room.

**Rules.** The journal has each file's hash and options, and each forecast's date and starting digest. The service reads
and sends its own flushed copy. An input is taken, bad or waiting. A date keeps its iteration.

## A file's parts

| option | why not, or what it costs |
|---|---|
| List the parts in the journal, and finish them first (as before) | The rest may never fit, and then either part of a file counts or no cycle runs |
| Check the room for the whole file with its first part | Another sender can take the room meanwhile |
| Withdraw the parts that were sent | An acknowledged batch would no longer be sure to take part |
| **Collect the parts in a draft** | Chosen. It reuses an assignment's draft, so quotas, repair and deletion needed no new code |

A part's id is looked up when that part arrives, and ids may be sealed before the last one comes. Refusing the draft
then could starve a large file. So the ledger marks a waiting part when another batch takes its id.

## Room for the run

A true reservation, kept in the simulation, would have had to survive restores. A rule for all booked batches would have
refused programs that work today. So a sender asks for the check with `room_until`. It does not protect the room from the
owner's other simulations.

## A file that is gone from `taken/`

That can mean "I have tidied up", which must lose nothing, or "I take it back". The first idea was to delete the service's
copy once the archive has the batch, and to use any copy that is left. But a service that was stopped never learns what
the archive got later, so a file that was taken back returned. The difference is in the restore: taking back needs
`--at`. The status now counts such restores, and after one, `taken/` decides.

## Whose fault a failure is

| option | why not, or what it costs |
|---|---|
| Believe the failure (as before) | A spoilt state has every later file set aside |
| Stop after two cycles that lose their files | The first cycle's good files are lost. It also stopped for a feed that really sent bad files. Kept only for when no fork fits |
| Go on from an earlier state | It drops good observations that published analyses list |
| **Try the file on the oldest retained state, and stop if it passes** | Chosen. A bad file costs one or two forks more. A file that fails only on the present state stops the service, though it may be the bad one. A state that was spoilt before the oldest retained commit is noticed only through `--export` |

## The random test

It was to run on a fake cluster, for speed. Drafts and quotas are half of what it should test, so it runs on real nodes,
and a seed takes seconds. Its power cuts follow Python's flushes, since the preloaded library follows one flat folder.

Its first 70 fresh seeds found one bug. If the journal's write failed just after a divided file was acknowledged, only the
part that made the model fail was set aside.
