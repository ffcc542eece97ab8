# 4101. An anchor that could not fit stopped all other work

Status: current

Area: copies and disks

**Who found it.** An outside test under load.

**How it showed.** An administrator's `run(60)` was accepted, and a forecast of 40 kB then took no batch, with 100 MB unreserved otherwise (P58, P62, K28).

**Cause.** A run's next anchor was reserved whether or not it fitted, and every other check then failed on the sum. The same happened to each endless run at its last anchor, and when disks shrank.

**Fix.** An anchor is reserved only if it fits. After each entry, the anchors that are not open yet share the room by priority, and earlier grants go first. A run whose retained anchors would not fit even with no other simulation is refused when it is asked for. A run with a stop rule may end sooner, and disks that no longer hold the simulation itself may grow again, so those runs pause as before.

**Tests.** The ledger's `run_space.rs`, and `test_a_run_whose_anchor_cannot_fit_is_refused_and_leaves_room_for_the_forecast`.

**Cost.** Such a run used to go as far as it could. Other simulations' batches can now take room that a paused run waits for.
