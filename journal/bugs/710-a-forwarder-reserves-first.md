# 710. A paused caller stopped a forwarder, and a paused forwarder passed its memory

Status: current

Area: memory

**How it showed.** Two gateways could reach the holders only through one node of 128 MiB. This was an attack on [707](707-forwarded-messages.md).

- One gateway was paused during a read. The other's reads made no progress for the 90 s that were watched.
- The forwarder was paused for 0.3 s at a time. It reached 144 MiB.

**Cause.** The responses for the paused gateway kept the forwarder's whole share, until their connection was closed as idle after four minutes. Every other
large message was dropped. And a response was counted only when the node's thread saw it, after it had arrived.

**Fix.** A callee closes a connection on which it can send nothing and has heard nothing for 10 s (`crates/rpc/src/callee.rs`). That also frees what any source holds for a paused node.

A forwarder now reserves before a response is sent (`peers/forward.rs`). It first asks for at most 64 KiB. A source with more gives the size, and the forwarder
queues for that much and asks again. The value exists by then, so the room is not held while an iteration is awaited, which was 707's reason against waiting.
A caller sends large requests through a forwarder only within that node's share.

**Tests.** `test_a_caller_that_stops_reading_keeps_no_other_from_the_forwarder` does not end without the fix, and peaks at 107 MiB with it.
`a_response_that_its_caller_does_not_read_is_soon_freed` checks the link alone.

**Cost.** Around a failed link, a large response is made twice and takes one more round trip. A node that was paused for over 10 s finds such connections closed, and asks again.
Large requests, and responses that are not about data, still arrive before they are counted. Nodes have one more request and one more response.
