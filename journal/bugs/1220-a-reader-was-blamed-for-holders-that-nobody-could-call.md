# 1220. A reader was blamed for holders that nobody could call

Status: current

Area: leaders and links

**How it showed.** In an attack on [1026](1026-a-reader-waited-for-a-cut-off-holder.md), on seven real nodes with nothing running. A firewall dropped all calls to both holders of a block of a leased commit.
Every read ended with 503 after 20 s, although an anchor could be read. The leader excluded the reader's node, and both holders stayed "up". This broke P28. Nothing was lost or wrong.

**Cause.** The leader excludes the end with the most failed links. Only the reader's node had called the holders itself, so it had two and they had one each. The nodes that forwarded its requests failed too, and did not report that.
1026 asks for a replay only if the holders are excluded. Its tests ran iterations meanwhile, so that every node called them.

**Fix** (`peers/links.rs`). A forwarder records the outcome of a request that it passes on, as it does for its own. The caller tries one forwarder after another, so the holders soon have the most failed links.

**Test.** `a_reader_in_an_idle_cluster_is_not_blamed_for_holders_that_nobody_can_call` fails on six seeds of six without the fix.
On the real nodes the first read still ended with 503, and the second was served after 6 s.

**Cost.** Each forwarder that failed probes that link until it works, with 24 KiB a second.
