//! Tells the ledger once this node has rewritten its blocks of a durable commit whole.
//!
//! The anchor before that commit is kept until enough holders have said so.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use super::Membership;
use super::settings::REWRITE_POLL_PERIOD;
use crate::ledger::{Command, Holdings, NodeIncarnation};
use crate::peers::propose;
use crate::{Ledger, NodeId, Requester, StateId};

/// Reports what has been rewritten. Returns when to look again, if other commits have yet to be.
pub(super) async fn report_rewrites(cx: &Rc<Membership>, me: NodeIncarnation) -> Option<Duration> {
    let is_whole = |&it: &StateId| !cx.store.catalog.borrow().has_differences(&cx.ledger(), it);
    let (whole, awaited): (Vec<_>, Vec<_>) =
        awaited_states(cx, me.node).into_iter().partition(is_whole);
    if !whole.is_empty() {
        let blocks = whole.into_iter().map(|state| (state, Vec::new())).collect();
        let holdings = Holdings { as_of: cx.ledger().index, blocks, ..Holdings::default() };
        propose(&cx.peers, &Requester::CLUSTER, Command::AddReplicas(me, holdings)).await.ok();
    }
    if awaited.iter().any(|&state| holds_up_expiry(&cx.ledger(), state)) {
        cx.store.rewrite_awaited.notify();
        return Some(Duration::ZERO);
    }
    (!awaited.is_empty()).then_some(REWRITE_POLL_PERIOD)
}

fn holds_up_expiry(ledger: &Ledger, state: StateId) -> bool {
    let owner = ledger.simulations.get(&state.sim);
    owner.is_some_and(|it| (it.oldest() + 1..=it.oldest_due()).contains(&state.iteration))
}

/// The durable commits of which the ledger lists this node as a holder that may have differences.
fn awaited_states(cx: &Membership, me: NodeId) -> BTreeSet<StateId> {
    let (ledger, mut worklist) = (cx.ledger(), cx.awaiting_rewrites.borrow_mut());
    let is_held = |state: &StateId| {
        ledger.checkpoints[state].all_holders().any(|holders| holders.contains(&me))
    };
    let mut states = BTreeSet::new();
    for sim in worklist.take(&ledger) {
        let durable = sim.durable_commits().map(|k| sim.state(k));
        for state in durable.filter(|&it| ledger.may_have_differences(me, it)).filter(is_held) {
            worklist.keep(sim.id);
            states.insert(state);
        }
    }
    states
}
