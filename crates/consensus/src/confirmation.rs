//! Confirms that a leader still leads, with no entry and no flush: Raft's ReadIndex.
//!
//! A quorum that is called after a request has arrived, and is in no later term, shows that no later
//! leader had been elected by then. So nobody had been told of an entry that this leader's node lacks.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

use crate::check_quorum::QuorumCheck;
use crate::heartbeats::TICK;
use crate::message::{Reply, Request};
use crate::peers::ASK_TIMEOUT;
use crate::types::{Vote, lock};
use crate::voter::Voter;

/// The voters of the last quorum are called at once, and the others after this long. That halves the
/// calls while all is well.
const HEDGE_DELAY: Duration = Duration::from_millis(3);

/// Answers the node's requests until `term` has ended. Those that wait together share their calls.
pub(crate) async fn answer_requests(voter: &Voter, term: u64) {
    let mut quorum = BTreeSet::new();
    loop {
        let asked = lock(&voter.proposals).of(term).map(|queue| queue.confirmation.take());
        match asked {
            None => return,
            Some(None) => voter.confirmation_wanted.notified().await,
            Some(Some(serial)) => {
                quorum = loop {
                    match call_quorum(voter, term, &quorum).await {
                        Some(quorum) => break quorum,
                        None => sleep(TICK).await,
                    }
                };
                voter.event_sender.confirmed(term, serial).await;
            }
        }
    }
}

/// The other voters that had answered when they made a quorum, if they do.
async fn call_quorum(
    voter: &Voter,
    term: u64,
    first: &BTreeSet<SocketAddr>,
) -> Option<BTreeSet<SocketAddr>> {
    let (me, stored) = (&voter.me, voter.me.log.membership());
    let mut check = QuorumCheck::new(me, Vote::new_committed(term, me.peers.id));
    check.enrol(stored.membership());
    let (asked, addresses) = (check.next_moment(), me.peers.locate_all(stored.membership()));
    let others = stored.voter_ids().filter_map(|id| addresses.get(&id).copied());
    let call = |to| async move {
        if !first.contains(&to) {
            sleep(HEDGE_DELAY).await;
        }
        (to, me.peers.call(to, Request::Ask, ASK_TIMEOUT).await)
    };
    let mut calls =
        FuturesUnordered::from_iter(others.filter(|&to| to != me.peers.address).map(call));
    let mut answered = BTreeSet::new();
    while !check.has_quorum(stored.membership()) {
        if let (from, Ok(Reply::Report(report))) = calls.next().await? {
            check.record(from, asked, report, Duration::ZERO);
            answered.insert(from);
        }
    }
    (!me.is_behind_frontier()).then_some(answered)
}
