# 1840. A restore lists the archived tables, and fetches them afterwards

Status: current

**Problem.** A restore logged every manifest, for the batch ids and the digests. That took 1 ms a cycle, or a quarter of an hour after a year ([1640](1640-one-owner-of-an-archive.md)).

| option | why not |
|---|---|
| go live on the recent manifests, and log the rest later | No batch can be accepted until all old ids are known, so the forecast still waits. The tables would also have to grow backwards |
| a filter of the ids | It grows with age too, and digests and readings still need loading |
| an index of the archive's own | A second LSM tree, with its own merges |
| archive the cluster's segments, and copy them back first | A hundred times faster by arithmetic, but still in proportion to age |
| **archive the cluster's segments, and list them without reading them** | chosen |

A segment now has either files or a folder in the archive. Lookups, scans and forks work on both kinds, and the compactor replaces the second kind with the first. The protocol does no I/O,
so the archiver asks it for the pages that are wanted.

**Which history an index belongs to.** The tables may be ahead of the archive, and a restore may cut a stretch. So the writer and the reader both truncate the index at the same manifest,
each as its own lineage sees it. That uses the hidden keys that forks already had. One index then serves every earlier commit, and only the newest is needed.

Two mistakes were found on paper. An undeleted simulation's old file ids can name live files of its forks, so archived segments get new ids. And a fork's exclusions can reach past a cut, where
they would hide new batches, so they are truncated too.

**Costs.** Each merge's output is archived again, and so is every segment after a restart of the whole cluster, since file ids are unique only within an epoch. Until the ids have been fetched, a new batch
needs the archive. A page that has lost both copies is found only after the restore, unless it is its segment's last. Probes that change often leave many segments, as they do in the ledger.

**A wrong guess.** A restored simulation first wrote an index at once. It had the old one's name, and left that one's segments with no index to prune them by.

**Result.** `python -m bench.service restore --cycles 1280` took 1.28, 1.08 and 1.10 s after 80, 320 and 1,280 cycles.
