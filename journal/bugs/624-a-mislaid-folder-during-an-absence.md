# 624. A folder that is mislaid while a voter is absent

Status: replaced by [1451](../1451-a-silent-voter-gives-up-its-vote.md)

Area: voters and members

## The problem

The rule of [617](617-an-absent-voter.md) lost commits. C is absent. B is started with a mistaken `--dir`, and C returns. A and C take B for lost and go on.
Then B gets its own folder again, so that no disk is bad. Its log still says that C is absent.

1. A is restored from a copy made during the absence, and C is silent. A and B were a quorum, and a term had two leaders.
2. A's disk is destroyed. A had acknowledged for B while C got no entries, so some commits were on A alone, and were gone.

By reading, there was also a stall with one lost disk. If C had caught up only in part, it could have the longest log and still be excluded in it. It started no election, and voted for nobody.

## The fix

- **The two are a quorum only if one of them is proven.** A proven voter has run since it caught up, so nobody has taken it for lost.
- **Nobody acknowledges for a lost voter of three.** The excluded voter is sent entries in its place, so every commit is on two disks.
- **An excluded voter may lead,** if another is lost or unproven. It sends that one no entries until it is present itself, so no commit misses a proven voter.
- A voter does not become proven through a leader that it has since voted against.

Two restarted voters cannot be a quorum. In the first history, A and B hold exactly what they would hold had C never returned. The only
other way out is to need an operator for an empty disk during an absence, which breaks a promise.

## Tests

`a_folder_that_was_mislaid_during_an_absence_does_not_help_an_old_disk_to_lead` and `a_commit_is_on_two_disks_while_an_absent_voter_is_brought_back`
failed before the change. The random seeds now mislay a folder during an outage.

The model checker now has absences and mislaid folders. It finds no violation in 5 million states of three terms, and finds one if two
unproven voters may go on, if the excluded voter always takes entries, or if it leads and leaves nobody out. It has no partial appends, and no declaration during an absence.

Two tests of 617 required progress after both voters had restarted together. That is the first history, so they now restart them in turn.

## The cost

If both remaining voters restart together, they wait for the third, as in 0.2.0. That is among the known issues.
