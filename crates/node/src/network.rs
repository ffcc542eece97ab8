//! The protocol's requests to and from other nodes.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::{FuturesUnordered, StreamExt};
use stratus_protocol::{Event, Lane, LinkError, Op, Ticket};
use stratus_rpc::{Arrival, Link, Responder};
use tokio::sync::mpsc;

use crate::cluster_identity::ClusterIdentity;

pub(crate) struct Network {
    link: Link,
    cluster_identity: ClusterIdentity,
    arrivals: mpsc::Receiver<Arrival>,
    asked: HashMap<Ticket, Responder>,
    /// The calls in flight. A cancelled call yields `None`.
    calls: FuturesUnordered<BoxFuture<'static, Option<Event>>>,
    cancels: HashMap<Op, AbortHandle>,
}

impl Network {
    pub fn new(
        link: Link,
        cluster_identity: ClusterIdentity,
        arrivals: mpsc::Receiver<Arrival>,
    ) -> Self {
        let (asked, calls, cancels) = Default::default();
        Self { link, cluster_identity, arrivals, asked, calls, cancels }
    }

    pub fn ask(&mut self, op: Op, to: SocketAddr, lane: Lane, parts: Vec<Bytes>) {
        let lane = match lane {
            Lane::Control => stratus_rpc::Lane::Control,
            Lane::Halo => stratus_rpc::Lane::Halo,
            Lane::Bulk => stratus_rpc::Lane::Bulk,
        };
        let (call, cancel) = abortable(self.cluster_identity.call(&self.link, to, lane, parts));
        self.cancels.insert(op, cancel);
        self.calls.push(Box::pin(async move {
            Some(Event::PeerResponded { op, result: call.await.ok()?.map_err(|why| verdict(&why)) })
        }));
    }

    /// The total bytes that the links have sent and received.
    pub fn traffic_bytes(&self) -> [u64; 2] {
        let traffic = self.link.traffic();
        [traffic.sent_bytes, traffic.received_bytes]
    }

    /// Cancels `op`, if it is a call to another node.
    pub fn cancel(&mut self, op: Op) {
        if let Some(call) = self.cancels.remove(&op) {
            call.abort();
        }
    }

    pub fn answer(&mut self, ticket: Ticket, parts: Vec<Bytes>) {
        if let Some(responder) = self.asked.remove(&ticket) {
            responder.answer(self.cluster_identity.wrap(parts));
        }
    }

    pub fn poll_answer(&mut self, context: &mut Context<'_>) -> Option<Event> {
        while let Poll::Ready(Some(ended)) = self.calls.poll_next_unpin(context) {
            if let Some(event @ Event::PeerResponded { op, .. }) = ended {
                self.cancels.remove(&op);
                return Some(event);
            }
        }
        None
    }

    pub fn poll_request(&mut self, context: &mut Context<'_>) -> Option<Event> {
        while let Poll::Ready(Some(arrival)) = self.arrivals.poll_recv(context) {
            if let Some(event) = self.route(arrival) {
                return Some(event);
            }
        }
        None
    }

    fn route(&mut self, arrival: Arrival) -> Option<Event> {
        match arrival {
            Arrival::Request(message, responder) => {
                let (message, responder) = self.cluster_identity.accept(message, responder)?;
                let ticket = Ticket(responder.ticket().0);
                self.asked.insert(ticket, responder);
                Some(Event::PeerRequested { ticket, message })
            }
            Arrival::Abandoned(ticket) => {
                let ticket = Ticket(ticket.0);
                self.asked.remove(&ticket).map(|_| Event::Abandoned(ticket))
            }
        }
    }
}

impl Drop for Network {
    /// Callers would take their dropped requests for a failed link, and not for a node that has stopped.
    fn drop(&mut self) {
        self.link.stop_serving();
    }
}

/// Converts a link error. The protocol takes `Closed` as proof that a process has ended, so every
/// uncertain error becomes `Silent`.
fn verdict(error: &stratus_rpc::LinkError) -> LinkError {
    match error {
        stratus_rpc::LinkError::Gone => LinkError::Closed,
        _ => LinkError::Silent,
    }
}
