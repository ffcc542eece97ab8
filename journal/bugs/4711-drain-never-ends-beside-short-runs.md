# 4711. Without rack labels, a drain does not end for as long as users make short runs

Status: current

Area: voters and members

**Who found it.** An outside test of the core.

**Harm:** crash or hang (the drain waits without limit; it exits neither with 0 nor with 3). Plain use, no fault, default settings.
**Promise:** P51.

**How it showed.** In the recorded run 771004 (`members`), a drain of two machines of seven had not ended after 120 s. Staged: seven unlabelled machines, and eight simulations that each run
one iteration about twice a second. The fourth machine gets SIGTERM. It was still draining when the script gave up (40 to 75 s, 3 of 3), and left 3 s after the users stopped. With rack labels it leaves in 4 s under the same load.

**Cause** (from reading; it fits the control). crates/ledger/src/members/departure.rs:60-78 (`keeps_others_apart`, the fix of 3106) holds the node while *any* kept value with `wanted > 1` has its holders on the machine's two neighbours by name.
That includes the two copies of each idle simulation's newest commit. Plans go on placing blocks on those neighbours, since `Location::place` (members/racks.rs, `locations`) does not take the draining machine out. So every new commit is exposed
again until repair has made it a third copy (`lacking_copies` wavers between 0 and 40). protocol/src/member/leave.rs:66-74 needs the condition to hold before and after reading all remaining copies, and begins again otherwise.

**Fix.** A departure, or a join, waits for all that cannot be computed again and for the commits that existed when it began. That work is finite. A later commit that is on two neighbours is computed again if both are lost, as after a takeover.

**Test.** `departures.rs::drains_and_joins_end_although_short_runs_keep_making_new_commits`.
