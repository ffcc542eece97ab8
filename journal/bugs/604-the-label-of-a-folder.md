# 604. A label says which voter a folder holds

Status: superseded by 1481

Area: voters and members

[870](870-a-pair-names-a-successor.md) changes how the survivor of a pair replaces its partner.

## The problem

- A backup that was copied over the folders left a newer `raft.redb` on a node that had not voted at the time of the backup. That log won, and undid the restore.
- A folder that had ever moved could not show that its own log was lost, so one more restart stopped three voters.
- A pair stopped if one voter's log was deleted or damaged, or its folder emptied.

## The fix

Every folder has a file `raft.label`, with the identity of its log or with none. It is saved before the log.

- `stratus restore` refuses a folder whose log is newer than its label. A backup of 0.2.0 has no label, so a label beside a store of that format is refused too.
- A node without its log reports its label. That counts as the loss of that voter, whether or not the folder has moved.
- A proven voter of a pair declares its partner lost by itself, if the label shows it, or an empty folder that has never moved answers at the partner's address
  and on its machine. The partner's incarnation has then ended, and a later one is unproven. So the two cannot both go on alone, which was the
  objection of [200](../200-voter-ids-are-never-reused.md). The rule is applied only between terms, and never in a joint membership.

An unproven survivor still waits. Its disk may be a copy from before the cluster grew to five, where an old disk and an empty one must be survived.

## Tests

`test_a_restore_is_refused_if_a_log_from_after_the_backup_is_left_in_the_folder`, `a_folder_that_has_moved_still_shows_that_its_own_log_is_lost`,
`the_running_survivor_of_a_pair_replaces_a_partner_that_has_lost_its_log` and `an_old_copy_from_when_there_were_two_voters_does_not_replace_its_partner`.
The random seeds delete logs and keep labels. The model checker does not have the rule for pairs.

## The cost

One small file, and two flushes when a node first starts or changes its identity.
