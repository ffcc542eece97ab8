# 3108. Repair and drains filled every disk

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** With disks three quarters full, a rack lost power, and repair filled the others until nothing committed. A drain that did not fit did the same, and never ended (P79, P51).

**Cause.** Repair copied until a write failed.

**Fix.** Third copies of batches and files are made only within the reservation. Second copies, second racks and anchors never wait. A drain that hands over nothing for 20 s for lack of room stops with status 3 and the figures. It is not refused at once, because the reservation counts states uncompressed, and many drains beyond it do fit.

**Tests.** `departures.rs::a_drain_that_does_not_fit_is_given_up` and `third_copies_leave_room_…`. The scenario in `room.rs` that needs repair to fill three disks now has nodes that report more room than they have.

**Cost.** Some batches stay at two copies that had room for a third in the disks' slack.
