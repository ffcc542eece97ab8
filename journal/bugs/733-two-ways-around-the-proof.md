# 733. Two ways around the proof

Status: superseded by 1480

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| a stranger accepted a connection, gave the port back, and passed the challenge to the restarted node. The client sent the token | the node signed only its own address, which was the one dialled | it signs the client's address too, and the client compares that with its socket's | `test_a_stranger_who_gives_the_port_back_cannot_have_the_restarted_node_vouch_for_it` |
| `stratus declare-lost` sent the administrator's token to a stranger | it asked for no proof, which a node with no leader would not have given | it asks, and a node proves itself for the cluster folder's token at any time | `test_a_declaration_of_lost_voters_gives_a_stranger_no_token` |

A nonce may have no spaces now. The Python client counted the words, but another client might have taken a nonce's words for the node's.

**Cost.** Two more words in the proof.
