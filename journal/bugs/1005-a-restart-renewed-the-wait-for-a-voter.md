# 1005. A voter that could not write its log kept its seat by restarting

Status: current

Area: voters and members

Since [1203](1203-two-broken-nodes-took-turns.md), a restart no longer ends the state of having been passed over.

**How it showed.** An attack on [606](606-a-voter-that-cannot-write-is-passed-over.md), on six real nodes. One voter could not write its log, and was restarted every 5 s, as by a supervisor that watches its health check.
After a minute there were still four ready voters, beside a free machine.

**Cause.** A node is passed over after 8 s, and each restart began that time again.

**Fix.** The time runs on through a restart. A restart still ends the state of having been passed over, since it may have mended the node. By then the free machine has the seat, and keeps it.

**Test.** `a_voter_that_cannot_write_its_log_loses_its_seat_however_often_it_restarts` fails for six seeds of six without the fix.

**Cost.** A recruit that restarts while it catches up may be replaced sooner.
