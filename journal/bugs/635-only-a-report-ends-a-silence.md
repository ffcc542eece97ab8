# 635. Only a report ends a silence

Status: current

Area: leaders and links

**How it showed.** In a trace of the simulator, made for 924554cb (kept as c66de0b), a silent node was marked up with no report from
it. It was then marked silent again, which earns a quarantine of 5 s.

**Cause.** The timeout rises with other nodes' delays. A node was silent only while it was overdue by more than the present timeout.

**Fix.** A node that is marked silent stays so until a report arrives after that.

**Test.** `a_silent_node_is_not_marked_up_by_a_rising_timeout`, which fails with `tests/planted/health-rising-timeout-ends-a-silence.patch`.

**Cost.** A report that arrives while the mark is being logged does not count, so the node returns with its next one.
