# 10601. A folder knows how far it got, and joins no history that ended sooner

Status: current

**Problem.** This was the last known loss ([7902](bugs/7902-the-newest-folders-are-overwritten.md)). A quorum is copied back with `members/` while every newer machine is off, and elects a leader in a later term.
That much is assumed not to happen, since nothing can tell it from a power cut. But a node that then started on its newest folder joined, and dropped the only evidence and the work itself.
The archive stopped that only once it had been read, and a cluster with no archive never did.

**The rule.** A node takes no part in a history that lacks an entry which its folder knows to be committed.

| option | outcome |
|---|---|
| keep earlier epochs out until the archive is read | the old copies are of that epoch too, and must join in order to read it |
| save the frontier in the node's own folder too | frontiers are ordered by term, so the old copies' outranks it. And a frontier may have been heard from either history |
| save Raft's commit index in the log, and refuse to truncate it | it leaves out the nodes that do not vote, and all records. After a snapshot the leader cannot tell whether it has the entry |
| set the log aside, and join | the records would be released all the same |
| **the last applied entry with its epoch, against the entry at which that epoch ended** | chosen. Both numbers come from a ledger, which has only committed entries, so no rightful history is ever refused |

Every header has the sender's progress. The node with the later epoch checks it, as it already checked the epoch, and its refusal says so. Both nodes then name the steps that keep the work.

**The window that 7902 foresaw.** Between the election and the entry that begins the epoch, all nodes still have one epoch. That takes a few flushes, and two more checks close it.
A restarted voter takes entries only once admitted, and it now ignores an admission whose log is shorter than its progress needs. A node that receives such a ledger all the same stops before it joins.
The quorums and the elections are unchanged.

The voter has to turn a version of the ledger into an index of the log. Counting the commands in its own log would be exact, but wrong if that log has a stale tail, and an index that is too high would keep a sound voter out.
So it takes a lower bound: its snapshot's index, plus the versions since.

**Cost.** About 15 bytes in each header, and one write of 51 bytes twice a second while the ledger changes. There is no flush, which on a thousand nodes of one host would be 2,000 a second.
So a power cut may take the last half minute of progress. The note need only be newer than the copy, and the archive's rule stays for a folder that has lost it.

After `--take-over`, a folder with the later work used to join and be overwritten. It now stays out until it is emptied.

**Tests.** `test_a_newest_folder_is_kept_out_before_the_archive_has_been_read`, which was expected to fail, now also follows the advice and finds the batch.
`test_a_node_that_was_off_keeps_its_later_work_from_copies_that_have_gone_on` has no archive, and a node that does not vote.
The window is in `a_newest_log_takes_no_entries_from_old_copies_that_have_elected_a_leader_without_it`. In the random seeds of consensus, every node that saves a frontier starts with its version as its progress.
5,000 fresh seeds of `random_faults` passed, from 1799589331 on. The cluster's simulator gives its nodes no progress, so no test reaches the check before a join.
