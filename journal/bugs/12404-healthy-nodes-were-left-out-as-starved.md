# 12404. Healthy nodes were left out as starved

Status: current

Area: voters and members

**Who found it.** A forecast day at full size on 400 machines of one core.

**How it showed.** Twenty nodes were left out after one cycle. Ten of them had ordinary hosts.

**Cause.** While the cluster waited, each node that was slow at that moment was charged the whole wait. Among 400 there are always several.

**Fix.** They share it ([journal 12401](../12401-the-planner-fed-on-its-own-mistakes.md)).

**Test.** `nodes_that_stall_at_the_same_time_share_the_blame`.
