# 5718. An upload that goes one copy at a time waits for the one peer with a bad link

Status: open

**Who found it.** An outside test of the core.

**Harm:** crash or hang (a batch waits minutes, although two sound peers could take it). **New** with ebeabb4e/94a30433, by reading: 1fa55793 does not have it.
**Promise:** P28; the brief's stragglers.

**How it showed.** Four nodes. The gateway sends at 10 Mbit/s, and one peer receives at 0.5. Batches of 500,000 rows take about 35 s, but one in every few had no answer in 100 s: three runs of three, and once more with a limit of 75 s.
1fa55793 took all 24 batches of its three runs, in about 30 s each. With no bad peer (`--control`), 10 of 10 took under 40 s. One run of six batches with the peer at 0.25 Mbit/s did not show it. The order of peers varies, so the script tries eight batches.

**Cause.** crates/protocol/src/transfer/upload.rs:93-94 and 133-144: after shedding, `at_once` is 1 for as long as any byte moves, so the copy in flight is never hedged, however slow its receiver is.
Shedding also keeps the *last* node asked, and `candidates` sorts suspects and late nodes last.
