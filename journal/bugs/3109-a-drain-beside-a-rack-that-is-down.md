# 3109. A drain waited for ever for a voter that could not come

Status: current

Area: voters and members

**Who found it.** Outside tests of membership and of slow disks, on real nodes.

**How it showed.** A voter's drain did not end beside a rack without power, or beside a new machine whose flushes took 2 s (P51).

**Cause.** The floor of four kept the draining voter. A recruit that never became ready counted as a seat that could be filled. And each call to that recruit timed out and gave it a new id, so its work began again.

**Fix.** The vote passes to a silent learner. A drain does not wait for a recruit that has been passed over. A leader accepts an id that it offered earlier in its term, if that id has never been a member.

**Tests.** `racks.rs::a_racks_machines_drain_in_turn_while_another_rack_is_down`, `voters.rs::a_voter_drains_beside_a_recruit_that_cannot_write_its_log`, `timing.rs::a_recruit_keeps_an_id_that_its_slow_disk_took_too_late`, and the tests of silent learners in `demotion.rs`. The scenario that required the wait now requires the drain, and that two disks can then be lost.

**Cost.** Until a machine returns or is removed, one more failure among the three running voters stops commits. If only two other machines of five run, the drain still waits.
