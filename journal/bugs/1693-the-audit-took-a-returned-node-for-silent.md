# 1693. The audit took a node that had returned for a silent one

Status: fixed

Area: checks and costs

Three audits of 01d9ffc6 ran for 150 s each. None had twins or racks.

| seed | nodes | requests | faults | violations |
|---|---|---|---|---|
| 18344003 | 3 | 18,163 | 14 | one, of P53 |
| 6826005 | 5 | 18,095 | 8 | none |
| 95008 | 8 | 21,562 | 8 | none |

At 16 s, `remove_then_return` killed node 1, removed it and started it again. It joined, as P53 promises, and kept its id.
At 143 s, `remove_the_living` chose the same node, and was rightly refused.
`nodes_leave_as_documented` never ends a node's silence, so it reported a node that was silent for 127 s and said to respond. 

**Fix.** A silence now ends when its own node is started. The old check also kept only each id's last silence, and so missed refusals during an earlier one.
The mutation `never_miss_a_dead_node` has that case, and a start of another node.
