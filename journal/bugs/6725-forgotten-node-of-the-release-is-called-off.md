# 6725. Beside a voter that still runs 1fa55793, the health check says to start it, and `declare-lost` ends with a traceback

Status: fixed

Area: voters and members

**Who found it.** An outside test of the operator's tools.
Harm: other. Promise: P113, P67. Regression since 1fa55793: unknown.

**How it showed.** Two of three voters are upgraded, and the third is started with the old release. `/v1/health` says "Start voter ...", and offers `declare-lost`. Only the log names the wire version.
`stratus declare-lost` then ends with `KeyError: 'roster'`, and declares nothing. Control: the third voter is off.

**Cause.** `_wait_of` (python/stratus/cli/declare_lost.py) expects the new keys from every node that answers. A fix must still refuse: that voter runs with its disk, and a default for the missing keys could let it be declared lost (5001).

**Fix.** The command refuses, names the node and says to upgrade it. `test_nothing_is_declared_beside_a_node_of_an_earlier_release` requires that. The health check still says only to start the voter.
