# 608. A former voter is told where the voters are

Status: current

Area: voters and members

## The problem

A voter that was down while all the others were replaced joined and worked, but answered 503 for ever. Its consensus called only the voters and
seeds that it knew at its start, so no leader heard of it and retired it.

## The fix

The node passes the ledger's voters to consensus, which calls them as it does its seeds. This costs nothing.

## Tests

`a_voter_that_missed_the_replacement_of_all_voters_is_retired_once_it_is_told_of_them`.
