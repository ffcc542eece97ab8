# 11515. The reference assigned every member in place of one

Status: current

Area: the client

**Who found it.** An outside test of reading.

**How it showed.** After `ack = sim.assign({"u": 5.0}, member=2)`, the cluster had `[1, 1, 5]`, and `reference(model, initial, [(ack, {"u": 5.0})])` gave `[5, 5, 5]`.

**Cause.** Neither an acknowledgment nor the history said which member an assignment had replaced.

**Fix.** The ledger records the member from storage format 12 on, and `Ack.member` has it. For an assignment that an earlier release took, the member has to be given in `assignments=`.

**Test.** `test_the_reference_assigns_only_the_member_that_an_acknowledgment_names`.
