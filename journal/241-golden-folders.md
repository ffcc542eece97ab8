# 241. A golden cluster folder for each release

Status: current

**The problem.** postcard encodes no field names, so a field that is added to the ledger silently changes the format on
disk. Only a line in CONTRIBUTING.md asked for `FORMAT` to be raised, and no release could open another's folders.

| option | catches | misses |
|---|---|---|
| a hash of the serialised types' schema | any change to those types | the codec, the store's pages, redb's file, the kernel's interface; and whether a migration works |
| sample bytes for each type | changes to the sampled types | types that nobody sampled; and whether a cluster can continue |
| a whole cluster folder, started by the present nodes | whatever stops this folder from being read and continued | records and commands that the folder does not contain |

We chose the folder, since it tests the promise itself. It has 150 kB with xz, and the test takes about 10 s. It holds three
simulations (sums, an ordered fold, a fork with live batches), a tag past the retention, a token, a quota, a batch that has not
begun, and enough batches and commits to fill both on-disk tables.

- **A snapshot needs padding.** Voters write a snapshot only after 8 MiB of log. Without one, the folder would test the commands
  and not the ledger's own encoding. Nine simulations with 1 MB of attributes are created and deleted, and compress to
  almost nothing.
- **Addresses are part of the folder.** The nodes listen on fixed loopback addresses, and a lock file keeps two tests apart.

**Evidence.** Two folders that were written during development each became stale within half an hour, through ordinary changes to the
ledger. The second time, the ledger had changed by under 30 lines. Both times the voters logged `the consensus log failed` and never joined.
The test reports that after the 300 s that `LocalCluster` waits.

**Limits.** The folder has no failed simulation, no departed member and no lease. A change to only those encodings could pass.
