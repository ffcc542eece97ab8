# 996. Attacks on the client's fixes, and on the upgrade

Status: current

Area: checks and costs

All were staged on real nodes. Four found bugs: journal 967, 968, 969 and 995.

## Single fixes

| fix | attack | outcome |
|---|---|---|
| 957 | a file is replaced, removed or given other permissions during `ingest`, or written over with its size and time put back | the original's 40,000 rows, once. In the last case the reader had probably buffered the file, so that case is not shown to be safe |
| 958 | nine kinds of index, in four kinds of table | 995. Tables also share an id if their intervals differ only in the closed side, which is part of the type. So do files with an unnamed categorical index of integers, which Parquet gives back as plain integers |
| 960 | inner folders `b.parquet`, `B.PARQUET` and `day=2`, with `ingest` and with the steps of `stratus run` | the first is refused. The others are passed over with no word, since only a folder's own files are sent |
| 964 | functions of their box, and eight loads of a biased coin | the functions load, and one that was given again resumed. Zeros resumed only the coins that had loaded zeros |
| 965 | a whole and a damaged export, each opened in eleven ways | 969. No whole export was refused |
| 966 | forks without files, parts and ids that look like them | as documented. One more limit: beside a user's own id `b.dat#7`, the divided file `b.dat` is not recognised, and its name means one batch |

## Where fixes meet

| attack | outcome |
|---|---|
| a table's or a file's first attempt is lost before or after it is recorded, the request of 0.2.0 follows, and then the retry, at once or after 300 batches and 70 commits | 1,000 rows of 1,000 in all eight cases |
| two senders of each release send one table of 30 MB at once, to nodes of 256 MiB beside a run | some 429s, and each row once, in three runs |
| a small node joins while a large batch is on its way | 968 |
| a small node joins after the first batch of a file whose batches are too large for it | the rest is refused, and a smaller `batch_rows` is a conflict. No row counts twice. The file can be finished only once that node has more memory or has left |
| a cluster of 0.2.0 is killed with a run, tags, a lease, forks, a snapshot, 6.7 million pending rows and two half-sent files. It is upgraded onto nodes whose limit is below its batches | the same history and bits, and the run goes on. Batches beyond the limit are acknowledged again |
| that cluster is forked, snapshotted, restarted, restored from a backup, and sent the files again | 8,701,010 rows, once each, in the parent and in the fork |

## Known issues

The intervals are fixed in [988](988-the-sides-of-intervals.md). The half-sent file beside a small node has a script, and there was no time to try a fix.

The limits in 963 and 964 break P17 and P41, so each now has a script in `tests/known_issues`.
The coin's limit would go if every piece were cut from the hashed slabs. That was not tried: it would change the cells of each function that
depends on its box, and read a slab again for each piece that it overlaps.
