# 880. A second reading of the voters' fixes, and of the tests that they changed

Status: current

Area: voters and members

## The changed tests

| Change | Verdict |
|---|---|
| `a_pair_loses_no_entry_to_a_mislaid_folder_and_an_old_disk` replaces a test that expected the loss | Stricter: 100 cases, each of which must heal with no fork. It no longer demands a commit while the folder is mislaid, which was the bug. Most of its moments are alike, since the loop ends once the partner has an id |
| The random faults mislay the folders of pairs | Stricter. A pair used to be spared |
| A third of the old disks in the random faults are copies of files | Accepted. The draws are the same, two thirds are still snapshots, and the checks are unchanged. The share of snapshots, which are the harder case for safety, fell by a third |
| `test_a_pair_confirms_no_change_while_a_mislaid_folder_lacks_the_log` replaces `test_a_partner_that_lacks_the_log_confirms_no_change` | Stricter on safety: it asks both nodes, and then restores an old copy. It drops the check that such a partner serves `open`. That is a real loss of availability, which [870](870-a-pair-names-a-successor.md) records as its cost |
| `test_a_copy_from_before_a_declaration_forgets_no_commit` waited for the list of voters | Refused: the wait hid a bug. It is as it was, and [878](878-a-new-leader-confirms-its-second-voter.md) fixes the bug |
| Two scripts of known issues roll a disk back in place, where they used to copy it | Accepted, since they show what is still open. But the second's former sequence ran only in the simulation. Both now run on real nodes, as `test_a_copy_and_an_empty_folder_forget_no_commit_after_every_node_has_restarted` |

## The fixes

- **870.** Nothing found. By reading, it names a successor whenever the former rule went on alone, except on the survivor's own machine. On real nodes, the leader and the follower of a pair each survived
  a restart, an emptied folder, a deleted log (stopped, running, and with its label), a damaged log, an old copy, and a copy from before a refill. Each was healthy again within about 3 s, with every commit and token.
- **871, 875, 876.** Read only. Nothing found.
- **872.** Broken, and fixed in [877](877-a-former-copy-forgave-every-later-copy.md). A wrong mark matters only beside an empty disk. So a file system whose inodes change at each mount turns one empty disk and one restart into a wait for `stratus declare-lost`, and does nothing else (by reading).
  Real clusters of 2, 3 and 5 started within 1.3 s after all folders or one were copied, with and without `stratus restore`. Those of 3 and 5 also did with all copied and one emptied.
- **873.** Its gap is real ([879](879-a-retired-voter-in-a-restore.md)).
