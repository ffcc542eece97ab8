# 11704. One forgotten label let a rack have every copy

Status: current

Area: voters and members

**How it showed.** A reader of the code and the guides listed it among the known limits. If one machine had no label, all labels were ignored, and only the status said so.

**Cause.** Racks were then guessed from the order of names, which may have nothing to do with the real ones.

**Fix.** No simulation is created while only some machines have labels. The refusal names a machine that lacks one. Simulations that are older than the labels still go by names, which is a known issue ([11701](../11701-labels-that-contradict.md)).

**Test.** `no_simulation_is_created_while_only_some_machines_have_labels`, and `a_new_cluster_takes_no_simulation_until_its_last_machine_has_a_label`.
