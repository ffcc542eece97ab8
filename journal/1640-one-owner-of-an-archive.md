# 1640. An archive has one owner, and a restore appears at once

Status: current

**Problem.** [Journal 1430](1430-the-archive-and-the-rescue-are-switched-off.md) lists how a disaster lost data in silence. Most of it had three causes. Any new
epoch took the archive, so a replaced cluster that booted hid its successor's work. A restore dealt out ids again, so an open handle reached another simulation. And tokens came back
before simulations, so a restarted client created its simulation afresh.

## Who may write

| option | why not |
|---|---|
| a lease that the owner renews | It needs clocks, and a restore would wait for it to end |
| the cluster's id as the owner | A cluster and its copy from a backup of the folders are two histories with one origin. Either could take the archive back |
| a conditional update of one file | `If-Match` is missing in folders, and in many servers that have `If-None-Match` |
| **numbered records, each created once, that name an epoch** | chosen |

A cluster may write while the newest record names an epoch of its own history. That one rule covers a restore, a rescue and a return to a backup. A node checks it after
each write and before it reports that write, and a restore reads only after it has made its record. So whatever was reported as archived is found.

The price is one command. A cluster that goes back to a backup looks the same as one that was replaced, so it now needs `--take-over`. That is refused after a restore, for which each record has the
term in which its cluster first took the archive.

## Ids

Keeping the ledger's own id failed on paper. That id names stored blocks, and may never be used twice in one cluster. But a restore may need several attempts, `undelete` brings a
simulation back into the cluster that deleted it, and a new cluster may have used low ids for a smoke test. Random ids would have changed every placement. So a restored simulation has a
*public* id beside its own, and new ids skip past all that earlier clusters can have given out.

Keeping the id brought a new fault. A client retries for a minute, so its `run(150)` can arrive after a restore to 50, and compute two cycles without their batches. A lazy Dataset could likewise
read cells of a commit that was lost and computed otherwise. A path can therefore name an *instance*: the ledger's id and the epoch. The service and all reads of cells use one.

## Damage

| damaged | remedy | why |
|---|---|---|
| a state | restore from the one before | It is a function of the inputs. Pruning keeps a spare |
| a document | a second copy | It cannot be recomputed, a restore needs every manifest, and they are small |
| a batch | restore an earlier commit | A second copy would double what cannot be compressed |

A restore to an earlier commit could drop the manifest that holds the cut, and archive its first half again. But that would lose the batches which had ended before the anchor. So the lineage
records the cut, and manifests are clipped as they are read.

## Pruning

Automatic expiry would delete the last copy of something after a mistake in a clock or a setting, and would fail all day in a bucket that forbids it. So one command deletes, by age, and the
ledger records what is given up before the first file goes. Pruning and verifying work in steps of two seconds with the position at the client, so no node keeps a job.

## S3

`object_store` has no profiles. `aws-config` would bring a second HTTP stack, so `reqsign` reads the profile's files and runs its process. A named profile that has no keys is an error, and
never falls through to the machine's role. A batch is at most 256 MiB, so it stays one upload, with a time limit that grows with its size.

## What it costs, and what is left

[Performance](../docs/performance.md#the-archive-and-the-cycling-service) has the figures. The cost of archiving is below the noise of those runs, which is about 10%. Shuffling and Zstandard save only 22% of the storm's
state, whose low bits are noise. A restore now logs many manifests in one command, but it still reads them all, so its time still grows with age. Going live on the recent ones alone would need an index of batch ids in the archive.

A rescue's founder could lead alone at every later start. So a copy of its folder, beside an empty one, began a second history that then replaced the confirmed one. The order now permits one start.
