# 930. A reader's replay had the forecast's priority under an administrator's lease

Status: current

Area: security and limits

**How it showed.** In an attack on [737](737-a-reader-who-shares-a-lease.md), an administrator read one cell of an old commit of an idle forecast. A `read` token then read the whole
commit. For a minute, another user's run fell from 11 iterations a second to 0.1. The same reader's windows left the run its share.

**Cause.** A replay had the simulation's priority if any exempt reader shared the lease, although that reader wanted no replay.

**Fix.** The request for a replay says whether its reader is exempt, and so does a fork. Only that raises the replay. The other run now makes 24 iterations a second
with that lease, and 25 without.

**Test.** `a_replay_has_the_forecasts_priority_only_for_an_exempt_reader`. It expected the forecast's priority in this case, against the operations guide, and now expects 0.

**Cost.** One byte in that request, and one in each lease.
