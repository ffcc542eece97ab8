# 1281. Strangers refused a token in the cluster's name

Status: superseded by 1480, and extended by [1331](1331-a-bad-token-beside-a-node-that-hangs.md)

Area: security and limits

**How it showed.** Two of five nodes were stopped, and a program at each of their ports answered a challenge with 401 and the cluster's id. The client raised `AccessError`, though its token was valid and three nodes were up.

**Cause.** Two refusals by the client's own cluster ended a call at once. Over plain HTTP nothing proves where a refusal comes from, and any node tells its cluster's id.

**Fix.** Over plain HTTP they end it only once every address has been tried. If an attempt is under way, or a node has asked the client to try again, most addresses must have refused too.
Over HTTPS the certificate proves a refusal, so nothing changes.

**Test.** `test_strangers_who_refuse_the_token_in_the_clusters_name_are_passed_over`. It fails without the fix.

**Cost.** On loopback, a call with a revoked token tries every node before it fails. If half of the nodes or more then hang, it fails only at its timeout.
Whoever has the ports of most of a client's addresses can still end a call that the others are slow to answer. That is a known issue, and shows no secret.
The client cannot tell it from a revoked token beside a node that hangs, which would otherwise get no `AccessError`.
