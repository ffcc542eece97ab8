# 3753. `stratus up` on three nodes with one lost folder is silent for 300 s, stops them all, and never names `declare-lost`

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** crash or hang.
- **Promise:** P25 and P42 (the cluster must "wait, name the command, and lose nothing"), P185, P67.
- **Takes:** one destroyed node folder in a stopped local cluster of three. An ordinary fault, within the limits. `LocalCluster(dir=)` shares the code.
- **What a user sees:** nothing for five minutes. Then an error with the end of the emptied node's log, which names no cause and no remedy, and all nodes are stopped. `/v1/health` has the advice, and `declare-lost` and `rescue` need running nodes, so both can be used only from a second terminal while `up` hangs.
- **Cause:** `python/stratus/local/node.py:185` (`health`) drops the body of `/v1/health`, `_await` waits `JOIN_TIMEOUT_S` whatever the node waits for, and `LocalCluster.__init__` (`python/stratus/local/cluster.py`) then closes all nodes.
- **Showed:** 2 of 2; the control passed. The script takes 310 s.
- **Fix:** After 20 s, and in its error, a start shows the advice of a node's health check. The nodes run meanwhile, so the advice can be followed.
- **Test:** `test_a_wait_for_a_node_says_what_the_cluster_needs`
