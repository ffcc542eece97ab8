# 5001. A voter that answered `stratus declare-lost` could be declared lost

Status: current

Area: voters and members

**Who found it.** A second reading of [4205](../4205-waits-and-losses-that-no-rule-removes.md), about K3.

**How it showed.** Two voters ran with their disks, and could not reach each other. The command listed the other as answering, and declared it lost with no question. That is the false declaration which can fork the log (P48).

**Cause.** A machine whose disk is lost usually answers too, from an empty folder. The command could not tell the two apart.

**Fix.** `GET /v1/lost-voters` names the voter whose log the node has open. The command declares nothing if that is one of those named, even with `--yes`. A voter that it cannot reach is still a matter of the operator's word.

**Test.** `test_declarations.py::test_a_voter_that_runs_with_its_disk_is_not_declared_lost`.

**Cost.** To give up a running voter, stop it first.
