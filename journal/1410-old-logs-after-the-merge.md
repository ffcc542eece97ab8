# Old logs, after assignments, probes and exact sums

**Problem.** The features of c66de0be were built on format 6 and changed it in place. Merged as they were, they renumbered 29 of 30
commands, changed some thirty stored types and the effect of `Restart`, and put three fields into the middle of an acknowledgment,
which is also stored in table rows. The gauges were deleted at the same time, although a log of format 8 holds commits that the ledger
refused because of them. Nothing in such an entry says that it was refused.

**Options.**

| | cost | outcome |
|---|---|---|
| A frozen copy of the old ledger, converted once at the first new entry | about 5,000 lines for each format | not built |
| Decode old entries into the new types, drop the gauges at once, and skip the old checksums | the least code | rejected by reasoning. A refused commit would be accepted. A gauge's words count against quotas, so a batch that was refused could be taken in the replay, which changes bits |
| Mark added fields, freeze only the removed types and rules, and match the old checksums | 330 lines in `formats/` | chosen |

An old entry is translated where that is possible: a gauged commit becomes a `Commit` or a `Fail`, and a batch with a rival becomes
a resent one. The gauges leave a stored model at the upgrade, so the kernel knows nothing of them. A snapshot is now written in its
ledger's own format, which is what lets a later format drop a field. `Restart` keeps its old effect: admission already ends the loop
that the other rule was for.

Rows of batches carry the same three-byte tag as entries. A format for each segment was the first idea, but a merge would then have to
decode and encode every row, and a lookup would have to remember which segment each row came from.

**How it was checked.** A build of bce1a305 wrote every entry that it applied, with its ledger's checksum after it: from its ledger
tests, from four minutes of its simulator, and from 1,600 random logs of forks, rivals, quotas and gauges with random words. The new
ledger replayed them. All 554,207 entries of 1,908 logs gave equal checksums. At 5,001 points it also restored the old snapshot, and
reached the same upgraded ledger from that as from the replay.

**What failed.** The first replay differed at its first simulation. Two fields of `Ledger` had changed places, and both are zero until
then. Several readings of the merged source had missed it. So the checksums in old logs stay verified: they are the test.

The ledger was not the only place with gauges. A block's label has its statistics, and a replay reports a stored block instead of
computing it. A folder with a short simulation of format 8 showed this: reading its first commit failed it, with two equal digests in
the message. Receipts and rebuilds now drop the extra words, and that folder is a golden one, `format-6-then-8`.
