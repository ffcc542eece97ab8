//! Since when each silent member has been silent, by this node's clock.
//!
//! The ledger has no times. So every voter notes when it learns of a silence, in case it leads.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::Peers;
use crate::ledger::{Cause, Member, NodeHealth};
use crate::{NodeId, Time};

/// The key includes how often the member has been late, which tells its silences apart.
#[derive(Default)]
pub(crate) struct Silences(RefCell<BTreeMap<(NodeId, u32), Time>>);

impl Silences {
    pub fn all(&self) -> Vec<(NodeId, Time)> {
        self.0.borrow().iter().map(|(&(node, _), &since)| (node, since)).collect()
    }
}

pub(crate) async fn note_silences(cx: &Peers) {
    let review = || {
        let (ledger, known) = (cx.ledger(), cx.silences.0.take());
        if ledger.voters.contains(&cx.config.address) || !known.is_empty() {
            let is_silent = |it: &&Member| it.health == NodeHealth::Degraded(Cause::Silent);
            let keys = ledger.members.iter().filter(is_silent).map(|it| (it.id, it.times_late));
            let dated = |key| (key, known.get(&key).copied().unwrap_or(cx.rt.now()));
            cx.silences.0.replace(keys.map(dated).collect());
        }
    };
    loop {
        review();
        cx.topology_changed.next().await;
    }
}
