# 4600. Leaf switches with dots in their names became one rack

Status: current

Area: tools for operators

**Who found it.** A reading of how Slurm names a task's switches.

**How it showed.** `leaf1.ib` and `leaf2.ib` both gave the label `ib`.

**Cause.** Slurm joins the names with dots, and the launcher took the last part.

**Fix.** If the address has more parts than `SLURM_TOPOLOGY_ADDR_PATTERN`, the label is the whole path to the leaf.

**Test.** `test_each_leaf_switch_is_a_rack_of_its_own`.
