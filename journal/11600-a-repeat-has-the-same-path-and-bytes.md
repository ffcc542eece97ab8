# 11600. A repeat has the same path and the same bytes

Status: current

## The problem

[7200](7200-a-repeat-is-stated-or-refused.md) still inferred: it matched the tails of paths, searched a call for the owner of each stored batch, numbered equal files, and took a table's values for its id.
An outside test of the client found six ways in which that dropped a reading or counted one twice (bugs 11601 to 11605).

## Files

A file is a repeat only if its real path and its bytes both match. Any partial match is refused before anything is sent, until the caller answers for that file.

A batch has three places for this: its id and its key, which the ledger each takes once, and its source, which it only keeps.

| option | result |
|---|---|
| The key is the path | Two clients that send a file before and after it is moved both succeed. Moving a file is what a tidying job does beside an ingest |
| The key counts the files, as a compare-and-swap | It closes every race, but first batches then travel one at a time |
| An empty batch claims the path before each file | It closes every race, and doubles the batches of every simulation |
| **The key is the bytes, and the source is the path** | Chosen. It needs no new format. A later file with the same bytes has the key XOR its source, which depends on no order of threads, and gives the bytes' hash back |

One race stays, and is a known issue: a file is edited during the upload of its first batch, and a second client sends it in that time through another folder. A second key in the ledger would close it.

**An answer is recorded.** "same" leaves a batch with no rows, which has the new path and names the stored file. Without it a job would need its answers for good, and an edit at the new path would look like a new file.

**Equal files of one call all count.** Neither is stored, so neither can be a repeat. Refusing them would stop the first ingest of any folder with two dry days.

**Rows are compared only to refuse.** A file that is moved and compressed anew shares neither path nor bytes. It is compared with the stored files of its base name that the call does not repeat.
Comparing it with all of them would cost a request for each earlier day of a growing folder.

**Batches of 0.3.0 have no path.** Their id stands for it, so the call that sent them gets the same acknowledgments, and any other match is refused. Refusing them all would have stopped every job at its first run after the upgrade.
The price is that a file of equal bytes which gets exactly such an id is still taken for that batch.

A wrong guess: "same" first gave each file any matching stored file that no other had taken. The generated test showed copies being given a batch that only shared their id. The choice now stays among the closest matches.

## Tables with no id

Each call is a new batch. The hash of the values in all columns, of about 300 lines, is gone.

| option | result |
|---|---|
| A random id | A job that connects again and repeats its call counts twice, in silence |
| **A hash of the request's body, and the handle's count of equal bodies** | Chosen. A handle never meets its own ids, unless a call raised. Each call sends a random source, and an answer with another source is a refusal. So there is no look-up, and no race between threads |

A script may encode its tables otherwise in a second run, so its handle is also refused if it finds any table with no id.

## The cost

All files are hashed before the first is sent, so that a refusal changes nothing. Hashing no longer overlaps the uploads, and files beyond the page cache are read twice.
