//! The times in which members may have served reads, and could not renew their leases.
//!
//! A node that is cut off from the leader serves the commits that it holds for a while, and one that
//! is killed loses the renewals that it had yet to send. So a lease that was in use when such an absence
//! began lasts as if it had been renewed until the node returned, or had to stop serving.

use std::collections::{BTreeMap, BTreeSet};

use super::settings::{LEASE_TIMEOUT, MAX_ABSENCE_FOR_LEASES, PROLONGATION_NOTICE};
use crate::ledger::{Cause, Member, NodeHealth, NodeIncarnation};
use crate::{Ledger, NodeId, Time};

/// How well a process is linked to the others.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contact {
    Whole,
    Partial,
    Lost,
}

#[derive(Default)]
pub(super) struct Absences {
    /// Each member's contact, and when that last changed.
    contacts: BTreeMap<NodeIncarnation, (Contact, Time)>,
    /// The end so far of each absence that may still prolong a lease, by its start.
    ends: BTreeMap<Time, Time>,
}

impl Absences {
    /// The members in `cut_off` are partitioned, though their status names another cause.
    pub fn update(&mut self, ledger: &Ledger, cut_off: &BTreeSet<NodeId>, now: Time) {
        let contact_of = |member: &Member| match member.health {
            _ if !member.is_reachable() => Contact::Lost,
            NodeHealth::Degraded(Cause::Partitioned) => Contact::Partial,
            _ if cut_off.contains(&member.id) => Contact::Partial,
            _ => Contact::Whole,
        };
        for member in ledger.members.iter() {
            self.contacts.entry(member.node_incarnation()).or_insert((contact_of(member), now));
        }
        self.contacts.retain(|process, (contact, since)| {
            let member = ledger.member(process.node);
            let is_current = member.incarnation == process.incarnation;
            let new = if is_current { contact_of(member) } else { Contact::Lost };
            if new != *contact {
                (*contact, *since) = (new, now);
            }
            if new != Contact::Whole && now < *since + MAX_ABSENCE_FOR_LEASES {
                self.ends.insert(*since, now);
            }
            is_current
        });
        self.ends.retain(|_, &mut end| now < end + LEASE_TIMEOUT);
    }

    /// Whether an absent node may have served a read lately, of a lease that was last `renewed` then.
    pub fn may_hide_a_read(&self, renewed: Time) -> bool {
        self.ends.keys().any(|&since| since < renewed + LEASE_TIMEOUT + PROLONGATION_NOTICE)
    }
}
