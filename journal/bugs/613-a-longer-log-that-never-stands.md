# 613. A quorum does not wait for ever for a voter with a longer log

Status: current

Area: voters and members

## The problem

After a whole restart, any reply with a longer log prevented an election, so that its voter could lead. If that voter could answer
but not call, or its main thread hung, four sound voters of five waited for ever. They would have gone on had it been switched off.

## The fix

After 10 s without a pre-vote from a longer log, a candidate that has a quorum without that voter counts it as silent. This holds only
for its own voters, and only if they do not know their further entries to be committed. A retired or unknown voter still prevents the election.

## Tests

`five_voters_restart_without_one_that_has_the_longest_log_and_starts_no_election`. The random seeds now draw hung nodes.

## The cost

None within the limits. Three restarted voters need all three, so they still wait, as they do for a silent voter ([610](610-limits-that-cannot-be-removed.md)).
