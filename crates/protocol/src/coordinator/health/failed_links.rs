//! Chooses the nodes to exclude, so that no failed link joins two nodes that are given work.
//!
//! This is a vertex cover, kept up to date one node at a time. Nodes go on probing their failed
//! links, so the links of excluded nodes count too. That is how the end which many links have in
//! common is found, even if each of its neighbours was blamed first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::ledger::{Cause, Member, NodeHealth};
use crate::{Ledger, NodeId};

/// For each node, the other ends of its failed links, and for how long each link has failed.
#[derive(Default)]
pub struct FailedLinks(BTreeMap<NodeId, BTreeMap<NodeId, Duration>>);

impl FailedLinks {
    pub fn add(&mut self, [a, b]: [NodeId; 2], lasted: Duration) {
        for (end, other) in [(a, b), (b, a)] {
            let known = self.0.entry(end).or_default().entry(other).or_default();
            *known = lasted.max(*known);
        }
    }

    pub fn count(&self, node: NodeId) -> usize {
        self.0.get(&node).map_or(0, BTreeMap::len)
    }

    /// Whether a failed link joins `node` to any of `others`.
    pub fn separate(&self, node: NodeId, others: &BTreeSet<NodeId>) -> bool {
        self.0.get(&node).is_some_and(|links| links.keys().any(|other| others.contains(other)))
    }

    /// Two of `members`, on different machines, that no failed link separates. Healthy ones are
    /// preferred, and then those with few failed links.
    pub fn linked_pair<'a>(
        &self,
        members: impl Iterator<Item = &'a Member>,
    ) -> Option<BTreeSet<NodeId>> {
        let mut members = Vec::from_iter(members);
        members.sort_by_key(|it| (it.health, self.count(it.id)));
        let mut pairs = members.iter().flat_map(|a| members.iter().map(move |b| (a, b)));
        let has_failed = |a, b| self.0.get(&a).is_some_and(|links| links.contains_key(&b));
        let (a, b) =
            pairs.find(|(a, b)| a.machine_id != b.machine_id && !has_failed(a.id, b.id))?;
        Some([a.id, b.id].into())
    }

    /// The next node to exclude, if a link between two nodes that are up has failed for `limit`:
    /// the end with the most failed links. A tie goes to the one that was degraded most often.
    pub fn most_cut_off(&self, ledger: &Ledger, limit: Duration) -> Option<NodeId> {
        let is_up = |&node: &NodeId| ledger.member(node).health == NodeHealth::Up;
        let ends = self.0.iter().filter(|(node, links)| {
            is_up(node) && links.iter().any(|(other, &lasted)| is_up(other) && lasted >= limit)
        });
        ends.map(|(&id, _)| id).max_by_key(|&id| (self.count(id), ledger.member(id).times_late))
    }

    /// The excluded nodes that must stay so. Any other could return without a failed link to a node
    /// that is up, or that returns before it. Slow nodes are judged too, since a node that cannot be
    /// called fails every trial, and would never be up to take the blame.
    pub fn still_cut_off(&self, ledger: &Ledger) -> BTreeSet<NodeId> {
        let with = |health| self.0.keys().filter(move |&&id| ledger.member(id).health == health);
        let mut working = BTreeSet::from_iter(with(NodeHealth::Up).copied());
        let mut excluded = Vec::from_iter(with(NodeHealth::Degraded(Cause::Partitioned)).copied());
        let slow = with(NodeHealth::Degraded(Cause::Slow));
        excluded.extend(slow.filter(|&&node| self.separate(node, &working)));
        excluded.sort_by_key(|&node| self.count(node));
        excluded.retain(|&node| self.separate(node, &working) || !working.insert(node));
        excluded.into_iter().collect()
    }

    /// The nodes that are slow or whose disks fail, and that have a failed link to a node that is up.
    /// A node that nobody can call fails its trial, and so may be found slow first.
    pub fn hidden_by_status(&self, ledger: &Ledger) -> BTreeSet<NodeId> {
        let with = |health| self.0.keys().filter(move |&&id| ledger.member(id).health == health);
        let working = BTreeSet::from_iter(with(NodeHealth::Up).copied());
        let failing = [Cause::Disk, Cause::Slow]
            .map(NodeHealth::Degraded)
            .into_iter()
            .flat_map(with)
            .copied();
        failing.filter(|&node| self.separate(node, &working)).collect()
    }
}
