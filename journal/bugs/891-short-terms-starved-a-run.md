# 891. Short terms starved a run

Status: current

Area: leaders and links

**How it showed.** We attacked [645](645-overstays-outlast-a-term.md) with terms that are shorter than a turn. Two runs did not fit in memory together. With an election every 15 s,
one made 13 to 48 commits in 3,000 s and the other made none, on three seeds of three. With one every 30 s, that happened on one seed.

**Cause.** Each new leader queued the runs in the order of their ids, and was gone before the first one's turn had ended.

**Fix.** Runs that are queued at the same moment are ordered by the log index of their newest commits, oldest first. The ledger has that index, so no leader has to remember it.
The two runs now make the same number of commits, within two.

**Test.** `runs_take_turns_although_each_term_is_shorter_than_a_turn`, which fails with `tests/planted/new-leader-admits-the-same-run.patch`.

**Cost.** An election may end a run's turn early.

**What stays.** A voter whose process restarts still forgets its counts of overstays. We killed the leader every 100 s or 300 s, while an iteration took one to four minutes, and in some
of those runs nothing committed. Each kill also loses that node's steps, and we did not separate the two causes. [897](897-overstays-are-in-the-ledger.md) has since done so, and fixed it.
