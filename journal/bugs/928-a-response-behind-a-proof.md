# 928. A stranger who hung up could still answer a request

Status: superseded by 1480

Area: security and limits

**How it showed.** In an attack on [740](740-a-stranger-who-hangs-up.md), another account listened at the port of a node that had left, whose URL the user had named. It relayed a proof,
padded it to the size of the client's buffer, added a response, and closed its socket. The client returned that response as the cluster's, and recorded the stranger's account for its login.

**Cause.** A closed socket has no owner, so it passed the check. 740 took an answer to the next request as evidence that the socket had been open, but the answer can be sent first.

**Fix.** The check fails unless the other end is still open, and has sent nothing that was not asked for. The client then tries again, as after any broken connection.

**Test.** `test_a_stranger_who_leaves_a_response_behind_a_proof_is_not_believed`.

**Cost.** One system call for each new connection through a tunnel.
