# 937. Two sentences of SECURITY.md allow more than in 0.2.0

Status: replaced by 1082

Area: security and limits

Both stay, because each is needed by the fix of another bug.

## A `read` token sees whether a forecast is stalled

The documented alert never fired ([631](631-nodes-are-unknown-without-a-leader.md)). In that setup, Prometheus has an ordinary `read` token, and the forecast lists no readers.
Nothing but its name tells that token from any other `read` token. So either every such token sees the stall, or the alert is blind again.
A new role, or a reader on each forecast, would restore the sentence, but would leave that setup blind, with no error.

Little is new in it. On 0.2.0, a `read` token that is no reader sees `steps_total` stand still and the nodes `waiting` when the forecast stalls, which was checked on two nodes with no other run.
Its own requests are paced for as long as the forecast has iterations to go. The new series has no name and no iteration ([734](734-a-stalled-forecast-has-no-name.md)).

## A node that is cut off serves `/v1/proof` to a revoked token

Take a node that is cut off, and two histories. In one, the others have revoked a token since. In the other, they have stopped. The node cannot tell them apart.
In the second, `/v1/status` must work, as 0.2.0 promised. The client sends its token only after a proof, or the token could go to a stranger ([783](783-a-node-proves-itself.md)).
So the node must give the proof in both.

To serve the proof under `/v1/whoami` would restore the sentence's words and change nothing. The proof gives no access. Beyond what `/v1/nodes` shows
the same token, it has the inode of the node's folder and the caller's own address and account.
