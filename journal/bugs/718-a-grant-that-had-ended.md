# 718. Paused gateways used grants that had ended

Status: current, and extended by [1060](1060-uploads-that-outlast-their-grants.md)

Area: memory

**How it showed.** Eight gateways were paused for 30 s while they waited for room at one holder of 128 MiB. When they went on, it reached 132 MiB in one of six tries.

**Cause.** A grant ends after a few seconds, so that the queue cannot deadlock ([711](711-large-batches-on-small-nodes.md)). The holder gave each gateway the same room in turn, and they all used it at once.

**Fix.** A grant says how long its request waited. So a gateway can tell its age, and asks again if it has ended (`transfer/room.rs`).

**Test.** `a_gateway_that_was_paused_does_not_use_a_grant_that_has_ended` fails on every seed without the fix.

**Cost.** One more round trip after a pause. After three such grants the upload goes anyway, or a very slow link would stop it for ever.
A gateway that is paused in the middle of a body still leaves that part in the holder's memory after its grant has ended.
