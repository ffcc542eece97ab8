# 5718. An upload that goes one copy at a time waits for the one peer with a bad link

Status: current

Area: leaders and links

**Who found it.** An outside test of the core.

**Harm:** crash or hang (a batch waits minutes, although two sound peers could take it). **New** with ebeabb4e/94a30433, by reading: 1fa55793 does not have it.
**Promise:** P28; the brief's stragglers.

**How it showed.** Four nodes. The gateway sends at 10 Mbit/s, and one peer receives at 0.5. Batches of 500,000 rows take about 35 s, but one in every few had no answer in 100 s: three runs of three, and once more with a limit of 75 s.
1fa55793 took all 24 batches of its three runs, in about 30 s each. With no bad peer (`--control`), 10 of 10 took under 40 s. One run of six batches with the peer at 0.25 Mbit/s did not show it. The order of peers varies, so the script tries eight batches.

**Cause.** crates/protocol/src/transfer/upload.rs:93-94 and 133-144: after shedding, `at_once` is 1 for as long as any byte moves, so the copy in flight is never hedged, however slow its receiver is.
Shedding also keeps the *last* node asked, and `candidates` sorts suspects and late nodes last.

**Fix.** A copy that has gone alone for 45 s is hedged again. A peer whose call failed is then asked again too, without waiting for the slow copy to end.

| rule | 1 Mbit/s on every link: acknowledged within 110 s | one bad peer |
|---|---|---|
| one copy at a time | 9 of 9, in 63 to 74 s | no answer in 100 s |
| the hedges never end | 5 of 6, in 67 to 105 s | about 30 s |
| two copies at a time | 8 of 9, in 67 to 100 s | 30 to 41 s |
| hedge again if the node's rate of sending falls to a fifth | 15 of 15, in 61 to 107 s | no answer in 100 s, in six runs of six. Why is not known |
| hedge again after 30 s | 5 of 6, in 63 to 80 s | 34 to 74 s |
| **hedge again after 45 s** | 8 of 8, in 59 to 78 s | 35 to 87 s |

**Cost.** One bad peer can still delay a slow upload by 45 s, which 1fa55793 did not suffer. Hedges on a full link lose connections, and each lost copy begins again. Only copies that resume would end this conflict.

**Test.** `a_slow_upload_does_not_wait_for_peers_whose_links_are_far_slower`.
