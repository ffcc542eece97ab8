# 3327. A shared folder was used like a bucket

Status: current

Area: the archive

- **Found by.** Outside tests of NFS's contract and of power cuts.
- **How it showed.** While a hard mount was away, each attempt kept a thread, until the node took no batch. After one failed flush a simulation's folder was never flushed, and a power cut took it. The drafts of a killed node were never pruned.
- **Cause.** `object_store` uses the node's shared threads, flushes only the folders that the same call has made, and hides its drafts. It also omits from a list a file whose `stat` fails.
- **Fix.** `mount.rs` makes the calls itself, on at most 64 threads. Each write flushes every folder above its file. Prune removes whole trees, and the drafts of batches and catalogs.
- **Test.** `test_a_folder_that_hangs_takes_few_of_a_nodes_threads`, `test_prune_removes_the_drafts_of_interrupted_writes`, and the test in `mount.rs`.
- **Cost.** Up to seven more flushes of folders for each file. They are usually unchanged.
