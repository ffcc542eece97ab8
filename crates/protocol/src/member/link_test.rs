//! Fills this node's link for a moment, so that its rate can be measured.
//!
//! The first test runs when a large simulation is created, so the first plan knows the rate. Others
//! follow while iterations are open, unless their own traffic fills the link.

use std::future::pending;
use std::net::SocketAddr;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::join_all;

use super::Membership;
use super::settings::{
    LINK_TEST_CALLS, LINK_TEST_PEERS, LINK_TEST_PERIOD, LINK_TEST_TIMEOUT, MAX_LINK_TEST_ROUNDS,
    MIN_SHARE_IN_TEST_CALLS,
};
use crate::ledger::Member;
use crate::message::PeerRequest;
use crate::peers::ask;
use crate::runtime::cancel_on;
use crate::{Ledger, NodeId};

pub(super) async fn test_link(cx: &Rc<Membership>, me: NodeId) {
    let link = &cx.meter.link;
    let min_share_bytes = MIN_SHARE_IN_TEST_CALLS * cx.config.twins.test_call_bytes as u64;
    let is_due = |ledger: &Ledger| {
        ledger.simulations.largest_state_bytes() > min_share_bytes * ledger.members.alive() as u64
            && (link.bytes_per_s().is_none() || ledger.is_under_way())
    };
    loop {
        cx.when(is_due).await;
        if link.is_confirmed() || cx.rt.timeout(LINK_TEST_TIMEOUT, fill(cx, me)).await == Some(true)
        {
            link.end_period();
        }
        cx.rt.sleep(LINK_TEST_PERIOD).await;
    }
}

/// Has some peers echo padding until the rate is measured. Returns `false` if all calls fail.
async fn fill(cx: &Rc<Membership>, me: NodeId) -> bool {
    let peers = peers(&cx.ledger(), me);
    let padding = Bytes::from(vec![0; cx.config.twins.test_call_bytes]);
    let echo = async |&to: &SocketAddr| {
        for _ in 0..MAX_LINK_TEST_ROUNDS * cx.config.threads {
            ask(&cx.peers, to, PeerRequest::LinkProbe, padding.clone()).await.ok()?;
        }
        pending::<Option<()>>().await
    };
    let calls = join_all(peers.iter().cycle().take(LINK_TEST_CALLS).map(echo));
    // The first interval includes the time to connect, and TCP's slow start.
    let intervals = async {
        cx.meter.link.begin_interval(cx.rt.now());
        cx.meter.link.interval_ended.next().await;
        if !cx.meter.link.is_confirmed() {
            cx.meter.link.interval_ended.next().await;
        }
    };
    cancel_on(intervals, calls).await.is_none()
}

/// The next working nodes on other machines in the ring, in which racks take turns.
fn peers(ledger: &Ledger, me: NodeId) -> Vec<SocketAddr> {
    let is_before = |member: &&Member| member.id != me;
    let ring = ledger.ring(0.0).skip_while(is_before).chain(ledger.ring(0.0).take_while(is_before));
    let others = ring.filter(|it| it.is_schedulable() && !ledger.shares_machine(it.id, &[me]));
    others.take(LINK_TEST_PEERS).map(|member| member.address).collect()
}
