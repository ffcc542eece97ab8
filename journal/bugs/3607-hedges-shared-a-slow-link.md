# 3607. A client on a slow link sent a batch three times, and none arrived

Status: current

Area: leaders and links

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** At 10 Mbit/s, a batch that needs 37 s failed after 60 s if the client knew three nodes (P25, P67).

**Cause.** Hedges were timed for 10 MB/s, and all of them shared the link.

**Fix.** Of a bulk request's attempts whose bytes move, only the one that will end first goes on, and it is not hedged again while it moves. The first hedge stays, since the slow link may be the node's. It costs a few seconds of the link. The byte counts are Linux's, so other systems hedge as before.

**Tests.** `test_uploads_that_share_a_slow_link_are_cut_down_to_one` and `test_an_attempt_counts_the_bytes_that_have_reached_its_node`.
