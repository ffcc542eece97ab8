# 1230. One large read on full disks kept all other such reads waiting

Status: current

Area: leaders and links

**How it showed.** In an attack on [1262](1262-computed-reads-filled-the-share-for-requests.md), in the simulator. No disk could be written, and a node computed one large window of an experiment's old commit.
A read of four cells of another simulation's old commit waited for all of it, even if that was the forecast. This broke P62. Nothing was lost or wrong.

**Cause.** One such read took half of the share for requests, which since 1262 is all that they may take together. The wait for a turn ignored priorities.

**Fix** (`gateway/read.rs`). One read takes a quarter at most, so two go at once, as before 1262. Together they still take half. Only the reads of a simulation with a priority may use a third quarter.

**Tests.** `one_large_read_on_full_disks_keeps_no_other_waiting` and `a_forecasts_read_on_full_disks_does_not_wait_for_those_of_an_experiment` fail on six seeds of six without the fix.

**Cost.** The largest piece is half as large, so more of the cones' edges are computed twice. A node of under 128 MiB may lack room for the smallest piece of a model with over 128 fields.
Beside a forecast's read, other requests have a quarter of the share.
