# 1060. Uploads that stopped halfway added up at a holder

Status: current

Area: memory

**How it showed.** [718](718-a-grant-that-had-ended.md) suspected it. A proxy stopped each of eight gateways' uploads after 14 MB, as a pause or a failed link would.
A holder of 128 MiB grew by 13 MiB every 4 s, and reached 187 MiB.

**Cause.** A grant ends after a few seconds, but the part of its body that has arrived stayed for four minutes, until the connection counted as idle. The holder
gave the same room to the next gateway. A link that is merely slow has the same effect.

**Fix.** The link counts the large requests that have partly arrived. A holder grants no room while they take over an eighth of its memory (`transfer/room.rs`).
A connection with such a request is closed after 10 s of silence, as one with an unread response is ([710](710-a-forwarder-reserves-first.md)), so a paused gateway cannot keep the others waiting.
The voters' connections are left out, because a voter takes a closed connection for a sign about the process.

**Tests.** `test_uploads_that_stop_halfway_do_not_add_up_at_a_small_holder` fails without the fix. `a_large_request_that_stops_arriving_is_counted_and_soon_freed` checks the link alone.
The simulator delivers messages whole, so it does not reach this code.

**Cost.** Where one upload is over an eighth of a holder's memory, a gateway that stops within it delays that holder's other large uploads by 10 s,
and a slow one delays them until its body has arrived or it gives up. They go to other holders meanwhile, if there are any.
