# 6717. A job can no longer move a tag unless the quota has room for one more

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: other. Promise: P61, P99. Regression since 1fa55793: yes.
**How it showed.** A user is 100 kB below `disk_bytes`. A job resumes with `initial`, and does `untag("best"); tag("best", 8)`. It gets a `CapacityError`, which advises deleting a tag. Through `cluster.open` it works.
**Cause.** python/stratus/client/keeping.py `Keeper.tag` first adds `best.before`, which is charged as a whole commit. From the fix of 5743.

**Kept.** It is the cost of [6500](../6500-tags-change-at-once.md): both commits are really kept, and freeing the first on a guess lost data. The refusal loses nothing and names `cluster.open`, and so does the changelog.
