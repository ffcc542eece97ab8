# 326. The cycling service keeps almost no state

Status: replaced by 1642

**Problem.** `stratus run` from cron sent every old file again, and one file with a NaN stopped every later cycle. A service
has to survive being killed at any moment, with no file and no cycle skipped or repeated.

**Decision.** Each step is already safe to repeat, so the service only has to know what is left to do.

| question | where the answer is |
|---|---|
| which files are left | in the watched folder. A file moves out after its batch is durable, and its name is the batch's id |
| which cycle is under way, and when it began | in one small file, written before the run is requested |
| which exports are due | in one empty file for each, written before the cycle's record |

| option | why not |
|---|---|
| leave files in place, and ask the cluster which ids it has | each poll grows with the folder's age, and a corrected file under an old name is silently ignored |
| divide a large file into several batches, as `ingest` does | a bad row near the end would leave the file half applied |
| take files during a cycle too | they would join at whatever iteration had been reached, so a restart would change the result |
| run every cycle that was missed | the first would take all the waiting files, and the others would delay the forecast with no observations |
| keep the schedule in the coordinator | the leader would need a clock that agrees with the operator's, and a view of the folder |

**The cost.** Ingest does not overlap with the iterations of the cycle before. One service is also one client, so a lab that
takes in 300 million observations a cycle still needs several machines that call `observe`.

**Not solved.** A valid file can make the model fail. The remedy is a fork, which has another name, so the service stops and says so.
