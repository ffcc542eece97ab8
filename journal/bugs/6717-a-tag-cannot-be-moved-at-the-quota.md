# 6717. A job can no longer move a tag unless the quota has room for one more

Status: open

**Who found it.** An outside test of the client.
Harm: other. Promise: P61, P99. Regression since 1fa55793: yes.
**How it showed.** A user is 100 kB below `disk_bytes`. A job resumes with `initial`, and does `untag("best"); tag("best", 8)`. It gets a `CapacityError`, which advises deleting a tag. Through `cluster.open` it works.
**Cause.** python/stratus/client/keeping.py `Keeper.tag` first adds `best.before`, which is charged as a whole commit. From the fix of 5743.
