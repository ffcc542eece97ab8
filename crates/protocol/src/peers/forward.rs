//! Passes requests on around a failed link, within this node's memory.
//!
//! A forwarder does not know the size of a response, and a request can wait at its source for an
//! iteration that needs a later request. So it cannot reserve before it asks. It first asks for a
//! small response only. A source with a larger one gives its size instead, and the forwarder waits
//! for room and asks again. By then the value exists, so the room is held only for the transfer.

use std::net::SocketAddr;
use std::rc::Rc;

use bytes::Bytes;

use super::Peers;
use super::links::ask_for_another;
use super::settings::{FORWARD_SLACK_DIVISOR, SMALL_FORWARD_BYTES};
use crate::in_flight::InFlight;
use crate::message::{self, PeerRequest, PeerResponse};
use crate::send_queue::SendQueue;
use crate::settings::LOAD_MEMORY_DIVISOR;
use crate::{Lane, MemoryUse, NodeId};

#[derive(Default)]
pub(super) struct Forwarding {
    responses: SendQueue,
    /// The large requests that this node is sending through others.
    requests: InFlight,
}

impl Forwarding {
    /// Waits until a request of `bytes` fits the forwarder's share beside this node's other requests.
    pub async fn await_turn(&self, cx: &Peers, via: NodeId, bytes: usize) -> Option<impl Drop> {
        (bytes > SMALL_FORWARD_BYTES).then_some(())?;
        let most = cx.ledger().member(via).memory_bytes / LOAD_MEMORY_DIVISOR;
        Some(self.requests.enter(bytes as u64, move || most).await)
    }
}

/// Answers [`PeerRequest::Forward`].
pub(crate) async fn forward(
    cx: &Rc<Peers>,
    to: SocketAddr,
    lane: Lane,
    request: Bytes,
) -> (PeerResponse, Vec<Bytes>) {
    match pass_on(cx, to, lane, request).await {
        Some(response) => (PeerResponse::Forwarded, vec![response]),
        None => (PeerResponse::Missing, Vec::new()),
    }
}

async fn pass_on(cx: &Rc<Peers>, to: SocketAddr, lane: Lane, request: Bytes) -> Option<Bytes> {
    let first = PeerRequest::Within(lane, SMALL_FORWARD_BYTES as u64);
    let (mut reply, response) = ask_for_another(cx, to, first, hold(cx, request.clone())?).await?;
    if matches!(reply.answer, PeerResponse::Forwarded) {
        return hold(cx, response);
    }
    while let PeerResponse::NeedsRoom(bytes) = reply.answer {
        let bytes = bytes + bytes / FORWARD_SLACK_DIVISOR;
        let room = cx.forwarding.responses.reserve(cx, MemoryUse::Forwarded, bytes).await;
        let response;
        (reply, response) =
            ask_for_another(cx, to, PeerRequest::Within(lane, bytes), request.clone()).await?;
        if matches!(reply.answer, PeerResponse::Forwarded) {
            return Some(room.attach(response));
        }
    }
    None
}

/// Counts a message that came unannounced until it has been sent on, or drops it if the earlier ones
/// fill their share. The caller then tries the next forwarder, as if this link had failed. Small
/// messages always pass, so that data cannot crowd out reports.
fn hold(cx: &Peers, message: Bytes) -> Option<Bytes> {
    if message.len() <= SMALL_FORWARD_BYTES {
        return Some(message);
    }
    (!cx.pool.is_over_share(MemoryUse::Forwarded)).then_some(())?;
    let message = cx.pool.reservation(MemoryUse::Forwarded).attach(message);
    cx.make_room();
    Some(message)
}

/// Answers [`PeerRequest::Within`]. Only a request about data may be repeated, so only its response
/// is withheld.
pub(crate) async fn answer_within(
    cx: &Peers,
    max_bytes: u64,
    request: Bytes,
) -> (PeerResponse, Vec<Bytes>) {
    let Some((request, body)) = message::unpack(&request) else {
        return (PeerResponse::Missing, Vec::new());
    };
    let may_be_repeated = matches!(request, PeerRequest::For(..));
    let (reply, body) = (cx.loopback)(request, body).await;
    let parts = message::pack(&reply, body);
    let bytes = parts.iter().map(|part| part.len() as u64).sum();
    match may_be_repeated && bytes > max_bytes {
        true => (PeerResponse::NeedsRoom(bytes), Vec::new()),
        false => (PeerResponse::Forwarded, parts),
    }
}
