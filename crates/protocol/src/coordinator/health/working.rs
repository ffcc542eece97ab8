//! Chooses the working nodes: as many as can all reach each other, on enough machines.
//!
//! The choice is a pure function of the ledger, each node's own status and the failed links. It is a
//! greedy independent set, which takes the nodes with the fewest failed links first.

use std::collections::BTreeSet;
use std::time::Duration;

use super::failed_links::FailedLinks;
use super::is_excluded;
use super::settings::max_faults;
use crate::ledger::NodeHealth::{self, Degraded, Up};
use crate::ledger::{Cause, Member, is_one_rack};
use crate::{Ledger, NodeId};

const SLOW: NodeHealth = Degraded(Cause::Slow);
const PARTITIONED: NodeHealth = Degraded(Cause::Partitioned);

/// What the leader knows when it chooses.
pub struct Evidence<'a> {
    pub ledger: &'a Ledger,
    /// Each live member, with the status that its own symptoms and quarantine give it.
    pub statuses: Vec<(&'a Member, NodeHealth)>,
    pub links: FailedLinks,
    /// Once [`max_faults`] nodes are excluded, a link must fail for this long to exclude another.
    pub patience: Duration,
}

pub struct Choice<'a> {
    pub statuses: Vec<(&'a Member, NodeHealth)>,
    /// The nodes that do not work, and have a failed link to one that does.
    pub cut_off: BTreeSet<NodeId>,
}

pub fn choose(mut evidence: Evidence<'_>) -> Choice<'_> {
    // A tie keeps the nodes that work now, and then those that were degraded least often.
    let links = &evidence.links;
    evidence
        .statuses
        .sort_by_cached_key(|&(it, own)| (own, links.count(it.id), it.health, it.times_late));
    let working = evidence.working();
    let is_cut_off = |&node: &NodeId| {
        !working.contains(&node) && links.of(node).any(|(other, _)| working.contains(&other))
    };
    let cut_off =
        BTreeSet::from_iter(evidence.statuses.iter().map(|it| it.0.id).filter(is_cut_off));
    let status = |&(member, own): &(&Member, NodeHealth)| match own {
        _ if working.contains(&member.id) => Up,
        Up | SLOW if cut_off.contains(&member.id) => PARTITIONED,
        _ => own,
    };
    Choice { statuses: evidence.statuses.iter().map(|it| (it.0, status(it))).collect(), cut_off }
}

impl Evidence<'_> {
    /// Slow nodes work if the others are too few for an anchor's third copy, or for its copy in a
    /// second rack: without new anchors the old ones never expire, and the disks fill. Partitioned
    /// nodes work only if no commit could be made without them.
    fn working(&self) -> BTreeSet<NodeId> {
        let copies = if self.ledger.has_enrolled(4) { 3 } else { 2 };
        let healthy = self.extend(BTreeSet::new(), &[Up]);
        let has_racks = !is_one_rack(self.holders(&healthy))
            || is_one_rack(self.ledger.members.iter().filter(|it| it.is_staying()));
        if has_racks && self.has_machines(&healthy, copies) {
            return healthy;
        }
        let with_slow = self.extend(healthy, &[SLOW]);
        if self.has_machines(&with_slow, 2) {
            return with_slow;
        }
        self.best_pair().map_or(with_slow, |pair| self.extend(pair.into(), &[Up, SLOW]))
    }

    /// Adds every node with one of the `allowed` statuses that reaches all those before it.
    fn extend(&self, mut working: BTreeSet<NodeId>, allowed: &[NodeHealth]) -> BTreeSet<NodeId> {
        let mut excluded = self.statuses.iter().filter(|it| is_excluded(it.0)).count();
        for (member, _) in self.statuses.iter().filter(|it| allowed.contains(&it.1)) {
            let is_spared = member.health == Up && excluded >= max_faults(self.statuses.len());
            let is_tolerated = |(other, lasted)| {
                is_spared && self.ledger.member(other).health == Up && lasted < self.patience
            };
            if self.links.of(member.id).filter(|it| working.contains(&it.0)).all(is_tolerated) {
                working.insert(member.id);
            } else {
                excluded += usize::from(!is_excluded(member));
            }
        }
        working
    }

    /// Two nodes on different machines, if possible with a link that works. If theirs has failed,
    /// a third node forwards their requests.
    fn best_pair(&self) -> Option<[NodeId; 2]> {
        let able = self.statuses.iter().filter(|it| [Up, SLOW, PARTITIONED].contains(&it.1));
        let mut able = Vec::from_iter(able.map(|it| it.0).filter(|it| can_hold(it)));
        able.sort_by_key(|it| it.health);
        let pairs = able.iter().flat_map(|a| able.iter().map(move |b| (a, b)));
        let mut pairs =
            pairs.filter(|(a, b)| a.machine_id != b.machine_id).map(|(a, b)| [a.id, b.id]);
        pairs.clone().find(|&[a, b]| !self.links.separate(a, b)).or_else(|| pairs.next())
    }

    fn holders(&self, working: &BTreeSet<NodeId>) -> impl Iterator<Item = &Member> {
        working.iter().map(|&node| self.ledger.member(node)).filter(|it| can_hold(it))
    }

    fn has_machines(&self, working: &BTreeSet<NodeId>, count: usize) -> bool {
        let mut seen = BTreeSet::new();
        self.holders(working).filter(|it| seen.insert(it.machine_id)).nth(count - 1).is_some()
    }
}

/// Whether a member is given copies while it is up.
fn can_hold(member: &Member) -> bool {
    member.is_staying() && !member.is_faulty
}
