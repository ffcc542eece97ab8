# 3112. `stratus declare-lost` missed machines that were off

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** Beside an old disk, it listed only the machines that the old log knew, declared with no `--yes`, and commits were lost (P2). It also took another node at a machine's address for that machine (P112).

**Cause.** Only launchers recorded machines outside the log, and the command did not check who answered.

**Fix.** Voters keep the list of members in their cluster folders, which are not rolled back with a data disk. The command adds the later machines from every list that it can reach, and checks each answer's machine. If the cluster folders of all the nodes that answer are old or read-only too, only the operator can know.

**Tests.** `test_declarations.py::test_a_script_declares_nothing_while_a_machine_that_an_old_log_lacks_is_silent` and `test_another_machines_node_does_not_answer_for_one_that_is_off`.
