# 737. A reader who shared an administrator's lease had the forecast's priority

Status: current

Area: security and limits

**How it showed.** In the simulator: once an exempt reader had leased an old commit of the forecast, an ordinary reader's cones of that commit ran at the forecast's
priority. His own reads renew the lease, so he could keep that for as long as the commit was retained.

**Cause.** [727](727-priority-of-recomputing.md) took a cone's priority from the lease, which all readers of a commit share.

**Fix.** The request for a cone says whether its reader is subject to quotas. A replay still has the lease's priority: it serves all readers, and happens once.

**Test.** `a_readers_cones_do_not_outrank_other_users`, with a shared lease.

**Cost.** One byte in that request.
