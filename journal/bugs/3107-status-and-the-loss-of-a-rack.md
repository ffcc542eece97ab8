# 3107. The status said that a rack could be lost when it could not

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** It said so beside a voter that had just stopped, beside a destroyed disk that had the only copies outside a rack, beside a failing disk, and on disks too small for the repair (P109).

**Cause.** It counted only the ready voters as votes, counted silent holders and machines that cannot write, and ignored room.

**Fix.** It takes each possible rack away, and asks for machines that can work, a majority of all the votes that the consensus layer reports, room for the reservation, and holders that answer. It still does not ask whether a run would fit the remaining memory.

**Tests.** The three `the_status_counts_…` scenarios, and `departures.rs::third_copies_leave_room_for_commits_and_the_status_foresees_the_shortage`.
