//! The times in which members could not renew leases.
//!
//! A node that is cut off from the leader still serves the commits that it holds. So a lease that was
//! in use when such an absence began lasts until the node could have renewed it.

use std::collections::BTreeMap;

use super::settings::{LEASE_TIMEOUT, MAX_ABSENCE_FOR_LEASES};
use crate::ledger::NodeHealth;
use crate::{Ledger, NodeId, Time};

#[derive(Default)]
pub(super) struct Absences {
    since: BTreeMap<NodeId, Time>,
    /// The end so far of each absence that may still prolong a lease, by its start.
    ends: BTreeMap<Time, Time>,
}

impl Absences {
    pub fn update(&mut self, ledger: &Ledger, now: Time) {
        let members = ledger.members.iter();
        let absent = members.filter(|it| !it.is_reachable() && it.health != NodeHealth::Gone);
        let since = |node| (node, self.since.get(&node).copied().unwrap_or(now));
        self.since = absent.map(|it| since(it.id)).collect();
        let recent = self.since.values().filter(|&&since| now < since + MAX_ABSENCE_FOR_LEASES);
        self.ends.extend(recent.map(|&since| (since, now)));
        self.ends.retain(|_, &mut end| now < end + LEASE_TIMEOUT);
    }

    /// Whether an absent node may have served a read lately, of a lease that was last `renewed` then.
    pub fn may_hide_a_read(&self, renewed: Time) -> bool {
        let is_near =
            |&since: &Time| since < renewed + LEASE_TIMEOUT && renewed < since + LEASE_TIMEOUT;
        self.ends.keys().any(is_near)
    }
}
