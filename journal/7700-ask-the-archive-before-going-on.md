# 7700. Ask the archive before going on

Status: current

**Problem.** A restore took the archive from a cluster in service (bug 7701), and voters that were copied back branched off it in silence (bug 7702). In both, the archive could have told.

## Is the archive's cluster running?

| option | why not |
|---|---|
| always require `--take-over` or `--read-only` | It breaks every recovery script, on the day that it is needed, and the flag becomes a habit |
| a file that says "closed" | A cluster that is destroyed writes none |
| a heartbeat | A versioned bucket keeps every one, and its age needs a clock |
| calling the owner's nodes | The clusters have different certificates, and need not reach each other |
| a lock on a file | Buckets have none |
| **a question and an answer, as files** | chosen |

Three nodes list `owners/` every 2 s, which is about 130,000 requests a day. Listing a folder that exists makes NFS ask its server, which looking for a missing file does not. A plain restore waits 8 s for the answer.
Silence is not proof: a cluster that is stopped, is cut off from the archive or runs an earlier release loses its archive, as before, and says so when it finds out.

## Is the archive ahead of the ledger?

A catalog is named by an index of the log, and a manifest has the epoch and the index that began it. The ledger records the index at which each epoch ended. A file from beyond that index is of a history that the ledger lacks, so
no contents are compared, and a lost revocation counts like a lost commit. A rescue skips 2^32 indexes, so it never looks behind, and goes on as in bug 4401.

If the archive's owner is an epoch that the ledger lacks, the owner's record says whether it had this cluster's id. With the same id, work is refused. With another, the operator has run `stratus restore` or replaced the cluster, and only archiving stops.

Finding out in the background would acknowledge a few batches first. So each epoch holds back batches, runs and named tokens until its first catalog, which takes well under a second. After 10 s without one the cluster goes on, since an archive that is away must not stop the forecast, and
it refuses work later if the archive then proves to be ahead. The refusal is a 503, so that the cycling service waits and rejects no file.

This left the archive's format at 4. The new fields have defaults, and an earlier release ignores them and the questions.
