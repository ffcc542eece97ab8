# 3113. One slow disk of three prevented every election

Status: current

Area: voters and members

**Who found it.** An outside test of slow disks, on real nodes.

**How it showed.** With flushes of 1.2 s on one of three machines, no leader was elected after a restart of all. With 2 s, none was after the leader died (P25, P28).

**Cause.** A pledge lasted 0.6 s and a ballot 4 s, so each attempt was overtaken or given up before the slow vote was flushed.

**Fix.** A candidate stays pledged for its whole ballot. A voter is pledged, and does not stand, while it flushes. A ballot's timeout doubles each time that it ends one, up to 32 s.

**Tests.** `timing.rs::a_leader_is_elected_although_the_last_vote_is_on_a_slow_disk`.
