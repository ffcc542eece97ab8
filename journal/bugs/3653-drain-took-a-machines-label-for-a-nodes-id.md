# 3653. drain took a machine's label for a node's id

Status: current

Area: tools for operators

- **Found by.** An outside test of the operator's tools.
- **How it showed.** `stratus drain 2` took out node 2, and not the machine named 2. So did `remove`.
- **Cause.** An id was preferred in silence.
- **Fix.** A name with two meanings is refused until `--by` chooses.
- **Test.** `test_a_name_of_both_a_node_and_another_machine_is_refused`.
