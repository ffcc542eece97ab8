//! Relays, which spare the leader of a large cluster most of its messages.
//!
//! The members are divided into groups, and the ledger names one member of each as its relay. The
//! relay serves the log to its group from its own replica, and forwards the group's reports to the
//! leader, several in one message. Proposals always go to the leader, so no read and no token check
//! depends on a relay.
//!
//! Only the leader acknowledges a report. If the acknowledgment is late, the node sends the report
//! to the leader itself, and stops using the relay for a while. Each report allows for that delay
//! when it says when the next is due, so a failed relay makes no other node look silent.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_lite::future::or;

use super::Membership;
use super::settings::{FORWARD_TIMEOUT, MAX_MERGE_PERIOD, MAX_RELAY_BACKOFF, MIN_RELAY_BACKOFF};
use crate::ledger::{NodeHealth, NodeIncarnation};
use crate::message::{
    BlockResult, LeaderRequest, PeerRequest, PeerResponse, RelayRequest, RelayedReport, Report,
};
use crate::peers::{self, FOLLOW_TIMEOUT, call_leader, feed_gap};
use crate::runtime::{OnDrop, Signal, cancel_on};
use crate::{Index, Ledger, NodeId, Term, Time};

/// This node's use of its relay.
#[derive(Default)]
pub(super) struct RelayClient {
    /// The relay that was last chosen, and a signal that the choice has changed.
    chosen: Cell<Option<NodeId>>,
    choice_changed: Signal,
    failure: Cell<Option<RelayFailure>>,
    /// Whether this node sends reports, by which alone it notices that its relay has failed.
    is_reporting: Cell<bool>,
}

#[derive(Clone, Copy)]
struct RelayFailure {
    relay: NodeId,
    at: Time,
    backoff: Duration,
}

/// This node's work as a relay. Any node answers, since the requester's ledger may be the newer.
#[derive(Default)]
pub(super) struct RelayServer {
    /// Followers that are behind this entry are answered at once.
    published: Cell<Index>,
    index_published: Signal,
    /// At most one for each open request, since those that were abandoned are removed.
    queue: RefCell<Vec<QueuedReport>>,
    report_queued: Signal,
}

struct QueuedReport {
    report: Report,
    received_at: Time,
    acknowledge: oneshot::Sender<Term>,
}

/// The longest time by which a relay can delay the next report of this node.
pub(super) fn max_delay(cx: &Membership) -> Duration {
    let ledger = cx.ledger();
    let is_used = ledger.members.len() >= cx.config.relays.min_members;
    if is_used { merge_period(&ledger) + FORWARD_TIMEOUT } else { Duration::ZERO }
}

/// How long a relay collects reports before it forwards them. With groups of 20, the relays
/// together send the leader at most 250 messages a second.
fn merge_period(ledger: &Ledger) -> Duration {
    (feed_gap(ledger) * 2).min(MAX_MERGE_PERIOD)
}

/// Lets this node use a relay until the guard is dropped, which it must be when the reports end.
pub(super) fn allow(cx: &Membership) -> impl Drop {
    cx.relay_client.is_reporting.set(true);
    OnDrop(|| {
        let client = &cx.relay_client;
        client.is_reporting.set(false);
        client.chosen.set(None);
        client.choice_changed.notify();
    })
}

/// The relay to use now, which may be this node.
///
/// A node that cannot reach the leader uses none. It cannot propose, so it must be seen to be
/// silent. A node that is degraded uses none, because only a direct report shows that its process
/// is running again. Nor do the few nodes of a small run, whose iterations are short.
fn choose(cx: &Membership) -> Option<NodeId> {
    let (client, ledger) = (&cx.relay_client, cx.ledger());
    let is_up = |&me: &NodeIncarnation| {
        ledger.is_current(me) && ledger.member(me.node).health == NodeHealth::Up
    };
    let is_avoided = |relay| {
        client.failure.get().is_some_and(|it| it.relay == relay && cx.rt.now() < it.at + it.backoff)
    };
    let me = cx.me.get().filter(is_up).filter(|_| cx.peers.leader_tracker.hint().is_some());
    let me = me.filter(|me| !(ledger.has_only_small_runs() && ledger.is_engaged(me.node)));
    let relay = me.and_then(|me| ledger.relay_of(me.node, cx.config.relays));
    let relay = relay.filter(|&relay| client.is_reporting.get() && !is_avoided(relay));
    if client.chosen.replace(relay) != relay {
        client.choice_changed.notify();
    }
    relay
}

fn record_failure(cx: &Membership, relay: NodeId) {
    let (failure, now) = (&cx.relay_client.failure, cx.rt.now());
    let recent = failure.get().filter(|it| it.relay == relay);
    let backoff = recent.map_or(MIN_RELAY_BACKOFF, |it| (2 * it.backoff).min(MAX_RELAY_BACKOFF));
    failure.set(Some(RelayFailure { relay, at: now, backoff }));
    cx.meter.count(|counters| counters.relay_failures += 1);
    choose(cx);
}

async fn call(
    cx: &Membership,
    relay: NodeId,
    request: RelayRequest,
) -> Option<(PeerResponse, Bytes)> {
    let address = cx.ledger().member(relay).address;
    let response = peers::ask(&cx.peers, address, PeerRequest::ToRelay(request), Bytes::new());
    response.await.ok().map(|(envelope, body)| (envelope.answer, body))
}

/// Waits for entries from this node's relay. `None` if they must be requested from the leader.
///
/// This request may be held for long, so it has no timeout. The reports go to the same relay, and
/// when one of them times out, the choice of relay changes and this request is cancelled.
pub(super) async fn request_entries(cx: &Rc<Membership>) -> Option<(PeerResponse, Bytes)> {
    let client = &cx.relay_client;
    loop {
        // Few nodes then need each entry, and the leader knows which entries the others need.
        (!cx.ledger().has_only_small_runs()).then_some(())?;
        let relay = choose(cx).filter(|&relay| cx.id() != Some(relay))?;
        let is_replaced = || (client.chosen.get() != Some(relay)).then_some(());
        let request = RelayRequest::Follow(cx.ledger().index);
        match cancel_on(client.choice_changed.until(is_replaced), call(cx, relay, request)).await {
            Some(Some(response @ (PeerResponse::Feed(_), _))) => return Some(response),
            // The relay does not have entries that are so old.
            Some(Some(_)) => return None,
            Some(None) => record_failure(cx, relay),
            None => {}
        }
    }
}

/// Sends a report through this node's relay, and returns the term of the leader that acknowledged
/// it. `None` if the report must be sent to the leader.
pub(super) async fn send_report(cx: &Rc<Membership>, report: &Report) -> Option<Term> {
    let (relay, timeout) = (choose(cx)?, max_delay(cx));
    let response = call(cx, relay, RelayRequest::Report(Box::new(report.clone())));
    match cx.rt.timeout(timeout, response).await.flatten() {
        // A relay that still follows a deposed leader has no new entries either.
        Some((PeerResponse::Noted(term), _)) if term >= cx.peers.leader_tracker.newest_term() => {
            cx.relay_client.failure.take();
            Some(term)
        }
        _ => {
            record_failure(cx, relay);
            None
        }
    }
}

/// Answers the waiting followers with all the entries that this node has.
///
/// The task that follows the log calls this. The entries that come with the response to a proposal
/// wait for it, because the leader has not judged them worth a message to every node.
pub(super) fn publish_entries(cx: &Membership) {
    cx.relay_server.published.set(cx.ledger().index);
    cx.relay_server.index_published.notify();
}

/// Answers a request from a member of this node's group.
pub(crate) async fn serve(
    cx: &Rc<Membership>,
    request: RelayRequest,
) -> (PeerResponse, Vec<Bytes>) {
    let server = &cx.relay_server;
    match request {
        RelayRequest::Follow(after) => {
            let has_news = || (server.published.get() > after).then_some(());
            cx.rt.timeout(FOLLOW_TIMEOUT, server.index_published.until(has_news)).await;
            let found = cx.relay_tail.borrow().feed(after, cx.ledger().index);
            found.map_or((PeerResponse::Missing, Vec::new()), |(feed, entries)| {
                (PeerResponse::Feed(feed), entries)
            })
        }
        RelayRequest::Report(report) => {
            let (acknowledge, acknowledged) = oneshot::channel();
            let queued = QueuedReport { report: *report, received_at: cx.rt.now(), acknowledge };
            server.queue.borrow_mut().retain(QueuedReport::is_awaited);
            server.queue.borrow_mut().push(queued);
            server.report_queued.notify();
            (acknowledged.await.map_or(PeerResponse::Missing, PeerResponse::Noted), Vec::new())
        }
    }
}

/// Forwards the queued reports once in each merge period, or at once if one of them is urgent.
pub(super) async fn forward_reports(cx: &Rc<Membership>) {
    let RelayServer { queue, report_queued, .. } = &cx.relay_server;
    let any = |wanted: fn(&QueuedReport) -> bool| {
        report_queued.until(move || queue.borrow().iter().any(wanted).then_some(()))
    };
    let mut next_at = cx.rt.now();
    loop {
        any(QueuedReport::is_awaited).await;
        if next_at > cx.rt.now() {
            or(any(QueuedReport::is_urgent), cx.rt.sleep(next_at - cx.rt.now())).await;
        }
        next_at = cx.rt.now() + merge_period(&cx.ledger());
        let batch = queue.take();
        let request = || {
            let awaited = batch.iter().filter(|queued| queued.is_awaited());
            let relayed = awaited.map(|queued| RelayedReport {
                report: queued.report.clone(),
                age: cx.rt.now() - queued.received_at,
            });
            LeaderRequest::RelayedReports(relayed.collect())
        };
        if let PeerResponse::Noted(term) = call_leader(&cx.peers, request).await {
            for queued in batch {
                let is_own = Some(queued.report.from) == cx.me.get();
                if queued.acknowledge.send(term).is_ok() && !is_own {
                    cx.meter.count(|counters| counters.relayed_reports += 1);
                }
            }
        }
    }
}

impl QueuedReport {
    fn is_awaited(&self) -> bool {
        !self.acknowledge.is_canceled()
    }

    /// Whether a step waits for the leader to hear it. A late receipt only uses up the window.
    fn is_urgent(&self) -> bool {
        let mut results = self.report.results.iter().flat_map(|(.., results)| results);
        results.any(|result| matches!(result, BlockResult::Ready))
    }
}
