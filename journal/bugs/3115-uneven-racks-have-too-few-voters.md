# 3115. Uneven racks have too few voters for some recoveries

Status: a stated limit of [consensus](../../docs/consensus.md)

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** Racks of 4, 1 and 1 lose a small rack, and then a voter of the large one: nothing commits. After a power cut, racks of 2, 1 and 1 need `declare-lost` if one machine stays away, and 3, 2 and 1 if two do (P25).

**Cause.** The limits on a rack's votes (P50) leave four voters of which one is dead, or three, or five.

**Fix.** [5000](../5000-three-voters-of-a-rack-share-two-votes.md) ends the first wait. The second stays. Plain majorities end neither. A third vote for the large rack lets an entry commit there alone, so that its loss takes commits although the small rack was only off (P79). Demoting the dead voter leaves entries on two disks (P44). A fourth or sixth voter gives one rack half of the votes, so that its loss stops commits (P79). `stratus remove` or one `declare-lost` ends each wait, and nothing is lost. [4205](../4205-waits-and-losses-that-no-rule-removes.md) shows that no protocol ends the wait after a power cut, and has the attempts at the other.

**Tests.** `known_issues/test_members.py`, expected to fail.
