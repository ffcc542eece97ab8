# 1331. A bad token beside a node that hangs was reported only at the timeout

Status: superseded by 1480

Area: the client

**How it showed.** One of five nodes was paused. `stratus.connect` with a wrong token raised `UnavailableError` at its timeout, where 0.2.0 raised `AccessError` in 0.3 s.
Since [1281](1281-strangers-refused-a-token-in-the-clusters-name.md), so did `create_token` with a revoked token, and any call with one if half of the nodes hung.

**Cause.** Refusals end a call only when no attempt is under way. Over HTTPS an attempt at a paused node ends after 10 s, in its handshake. Over plain HTTP it waited for its proof for ever.

**Fix.** An attempt that has had no proof for 10 s no longer holds up the verdict. A call that cannot be repeated gives up such an attempt, which has sent nothing, and tries the next node.

**Test.** The three cases of `test_a_bad_token_is_an_access_error_beside_nodes_that_hang` fail without the fix.

**Cost.** The error takes 11 s beside a paused node. Two strangers who refuse in the cluster's name can end a call if all other nodes hang for 10 s, as they could if all were down.

**What stays open.** If half of a new client's addresses are down, or three hang, it may still get `UnavailableError`, whose message names the refusal. This is a known issue.
The client cannot tell those refusals from another cluster's at the addresses of machines that have left ([785](785-one-bad-address.md)).
