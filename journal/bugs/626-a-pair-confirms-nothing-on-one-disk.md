# 626. The survivor of a pair confirms no change on its own disk

Status: replaced by 870

Area: voters and members

[870](870-a-pair-names-a-successor.md) has since removed the cause, and with it this fix and both limits below.

## The problem

B, of a pair, was started on an empty folder by mistake, and stopped again. A took it for lost ([604](604-the-label-of-a-folder.md)) and led alone.
It refused batches, tags and commits, which need two ready voters, but it confirmed a new retention, as it would any other setting. Then B got its own folder
again, so no disk was bad, and A was restored from an old copy. The two elected a leader, and the change was gone.

## The fix

While a node acknowledges for a partner that it declared lost by itself, it answers 503 to a change. It asks after the change is applied, which covers a
request that waited for the election, and lets a deletion free space. A removal is confirmed, since it is the operator's word that the machine is gone.

A node that does not hold the log, such as the partner on its empty folder, does the same while fewer than two voters are ready in a cluster that has a simulation.

## Tests

`test_the_survivor_of_a_pair_confirms_no_change_until_its_partner_is_replaced` and `test_a_partner_that_lacks_the_log_confirms_no_change`.

## The cost

Changes wait for the second voter, which takes about a second if its node runs and can write a log.

## What stays

**The log still loses such entries,** as `a_pair_loses_entries_to_a_mislaid_folder_and_an_old_disk` shows. The survivor must commit alone to let a new partner join.
The random seeds found it too (92090 and 93162), when their new fault of [624](624-a-mislaid-folder-during-an-absence.md) struck a pair. It now strikes only three voters or more, and passed 2,000 fresh seeds from 55000000.
The only cure in the log is to need an operator for an emptied folder again.

**Without a simulation,** a node that does not hold the log cannot tell such a pair from a founder that is still alone, and confirms tokens and limits. That is among the known issues.
