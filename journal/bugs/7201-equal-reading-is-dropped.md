# 7201. A reading with no id that equals an earlier cycle's is acknowledged and never applied

Status: current

Area: the client

Harm: wrong answer, with default settings. Promises: P17, P22.
**How it showed.** A gauge reported 2, 5 and 2 mm in three cycles. The third `observe` returned the first one's acknowledgment, and the total was 7.
**Cause.** The default id is a hash of the values, and any stored id was taken for a repeat.
**Fix.** It is a conflict once the stored table's first iteration has started ([7200](../7200-a-repeat-is-stated-or-refused.md)). Test: tests/cluster/test_equal_tables.py.
