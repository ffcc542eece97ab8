//! Tells the ledger once this node has rewritten its blocks of a durable commit whole.
//!
//! The anchor before that commit is kept until enough holders have said so.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Membership;
use super::settings::{REPAIR_PAUSE_PER_MEMBER, REPAIR_ROUND_TIME, REWRITE_POLL_PERIOD};
use crate::ledger::{Command, Holdings, NodeIncarnation};
use crate::peers::propose;
use crate::{NodeId, Requester, StateId};

pub(super) async fn report_rewrites(cx: &Rc<Membership>, me: NodeIncarnation) {
    loop {
        let topology_changed = cx.topology_changed.next();
        let mut states = awaited_states(cx, me.node);
        if states.is_empty() {
            cx.rt.timeout(REPAIR_ROUND_TIME, topology_changed).await;
        }
        states.retain(|&state| !cx.store.catalog.borrow().has_differences(&cx.ledger(), state));
        if !states.is_empty() {
            // It lists no block, so it cannot claim one that is being released.
            let blocks = states.into_iter().map(|state| (state, Vec::new())).collect();
            let holdings = Holdings { as_of: cx.ledger().index, blocks, ..Holdings::default() };
            propose(&cx.peers, &Requester::CLUSTER, Command::AddReplicas(me, holdings)).await.ok();
        }
        let members = cx.ledger().members.alive() as u32;
        cx.rt.sleep(REWRITE_POLL_PERIOD + REPAIR_PAUSE_PER_MEMBER * members).await;
    }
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
