# 7200. Whether a table or a file is a repeat is stated, or the call is refused

Status: replaced by 11600

## The problem

The client guessed whether input had been sent before: from the default ids of two earlier releases, which it made again, from a hash of a file's real path,
from lists of aliases, from a CSV file beside a Parquet file, and from the columns of a radar's table. Each guess had a counterexample
(bugs 5722, 6709, 6734, 7201, 7202), since a repeat and a new reading can be the same call.

## Tables with no id

| option | result |
|---|---|
| Every call is new | A script that runs again counts everything twice |
| Refuse every equal table, but for a retry | Nothing is ever merged. But a script that was stopped before its first run, or a caller that connects again and repeats its call, stops too. Both are documented to work |
| **Equal tables for one first iteration are one batch; otherwise refuse** | Chosen. Two equal readings in one cycle still count once. That is stated, and `EqualTableWarning` says so each time |

A retry is the handle's next call after one that raised. If the handle has sent anything else or has run since, the equal table may be the next cycle's, so it is refused.
The stored id is no one-line edit for a loop over tables, so `if_equal="same"` is one.

## Files

A file's first batch records a *digest* of its base name and bytes, and a *key*: a hash of the digest, the partitions and a number. The batch table indexes keys as it does ids,
and the ledger takes each once. That ends the race of two clients with two ids, which aliases could not for links.

The first design said that a file with a known key is that batch. That is wrong for `monday/rain.csv` and `tuesday/rain.csv` with equal bytes: Tuesday is dropped, where 7741e765 counted it.
Counting it is wrong if the folder was renamed. So `file_ids.py` has three rules.

1. A stored id that is the file's path from some folder, with its rows, is that file.
2. An equal batch that stands for no other file of the call is a conflict, until `if_equal` says which.
3. Any other file is new. Equal files take the numbers of the key in turn, so two clients that send n of them at once store n.

The partitions must be in the key. Without them, two clients can number `day=1/a` and `day=2/a` in different orders, and store one of them twice.
For the same reason only a new file takes a number. At first a stored one did too, and two clients with different listings stored a new file twice.
The partitions are not in the digest, so that a copy which lacks a link's partition is still noticed.

The base name is in the digest, since two hours with equal readings are ordinary. So a link of another name cannot be recognised, and links are refused until `links="follow"`.
A given folder may be a link, as home folders are.

What stays: `monday` and then `tuesday`, each given as the folder, have one id, and with equal rows count once. So does a `tuesday` that is found through the parent after `monday` has gone.

## Input of earlier releases

The ledger marks each batch that it takes from format 11 on. Marking it in the client would make the batches of other programs look old.
Old batches come first, so a handle reads one page of a new simulation to learn that it has none.

7741e765 hashed tables as today's client does, but read radar volumes otherwise. So its default ids count as old too, and new tables beside them need ids.
An old file has no digest. It is compared by its fingerprint with any file that has its path, or whose rows end where one of its batches does.

The client of 0.2.0 states no version, and makes the same requests as a plain HTTP program. Only its ids tell it apart, so nodes still refuse it by those.

## The cost of hashing

40 Parquet files of 250,000 rows, 490 MB in all, in the page cache. Three nodes and the client shared four cores of an AMD EPYC, on a busy machine, so the times of `ingest` are rough.

| | 7741e765 | now |
|---|---|---|
| SHA-256 alone, on one core | | 0.34 s, or 1.4 GB/s |
| first `ingest`, median of 6 (range) | 1.5 s (1.3 to 3.0) | 2.2 s (1.5 to 3.3) |
| the same files again | 4.2 s (3.9 to 4.5) | 3.9 s (3.1 to 4.4) |

Files are hashed on the threads of `ingest`, without the GIL, just before they are read. Tables in memory are not affected.
