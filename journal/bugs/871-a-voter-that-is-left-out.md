# 871. A voter that is left out is not admitted

Status: replaced by [1451](../1451-a-silent-voter-gives-up-its-vote.md)

Area: voters and members

**How it showed.** Found by reading [624](624-a-mislaid-folder-during-an-absence.md), and then staged in the simulation. C is absent, has the longest log, and leads after all three have restarted.
It leaves A out, and commits with B, first that it is only excluded and then that it is present. A is sent the entries in two messages. After the first, C is cut off, and B is restored
from a copy made during the absence. A and B elected a leader, and two commits were gone. One disk was bad.

**Cause.** C had admitted A at the start of its term, so A became proven with the first message. Its log still said that C was absent, and rule 11 takes such a voter to have every commit.
The model checker has no partial appends, so it could not find this.

**Fix.** A leader does not admit the voter that it leaves out. The later admission covers the entry that makes the leader present.

**Test.** `a_voter_that_was_left_out_is_not_proven_by_a_part_of_what_it_missed`, and the planted bug `left-out-voter-is-admitted`.

**Cost.** That voter catches up at most 0.1 s later.
