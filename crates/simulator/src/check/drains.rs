//! Checks that a drained node has handed its data to disks that still exist.
//!
//! A disk that is lost during a drain may be lost too late to detect. A disk that was lost before
//! the drain began must never be counted.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use stratus_protocol::ledger::{Holders, Member, NodeHealth};
use stratus_protocol::{Index, Ledger, Name, NodeId};

use super::Promise;
use crate::World;
use crate::ids::ProcessId;

#[derive(Clone, Default)]
pub(crate) struct Drains {
    /// When each disk was lost, and the last process that had it.
    pub lost_disks: Vec<(Duration, ProcessId)>,
    began: BTreeMap<NodeId, Duration>,
    /// The holders of each parcel and file as of the entry before, while any node is draining.
    holders: BTreeMap<Name, Holders>,
    /// The draining nodes after each entry that left fewer than two machines to drain to.
    stranded: BTreeMap<Index, Vec<NodeId>>,
}

impl Drains {
    /// Whether `node` had nowhere to drain to after one of `entries`.
    pub fn was_stranded(&self, node: NodeId, entries: RangeInclusive<Index>) -> bool {
        self.stranded.iter().any(|(index, nodes)| entries.contains(index) && nodes.contains(&node))
    }
}

impl World {
    pub(super) fn check_drains(&mut self, ledger: &Ledger) {
        let (drains, members) = (&mut self.oracle.drains, &self.oracle.members);
        let has_left = |node| ledger.members.remembered(node).is_some_and(|it| it.has_left);
        for (&node, &began) in drains.began.iter().filter(|&(&node, _)| has_left(node)) {
            let is_lost = |member: &Member| {
                let joined = ProcessId::from_url(&member.url);
                let mut lost = drains.lost_disks.iter().filter(|&&(at, _)| at < began);
                lost.any(|&(_, last)| last.host == joined.host && joined <= last)
            };
            for (&name, before) in drains.holders.iter().filter(|(_, it)| it.contains(&node)) {
                // The same entry can add holders and void others.
                let listed = members.iter().filter(|it| before.contains(&it.id) && it.id != node);
                let added = ledger.holders(name).into_iter().map(|it| ledger.member(it));
                let mut real = Vec::from_iter(listed.chain(added).filter(|it| !is_lost(it)));
                real.sort_by_key(|member| member.id);
                real.dedup_by_key(|member| member.id);
                let how = format_args!("{node} left {name:?} on {} disks", real.len());
                Promise::Durable.require(real.len() >= 2 || !ledger.keeps(name), how);
            }
        }
        // A restored cluster uses indexes again.
        drains.stranded.split_off(&ledger.index);
        if !ledger.has_machines(2, |it| it.is_alive() && !it.draining) {
            let draining =
                ledger.members.iter().filter(|it| it.draining && it.health != NodeHealth::Gone);
            drains.stranded.insert(ledger.index, draining.map(|it| it.id).collect());
        }
        drains.began.retain(|&node, _| ledger.members.get(node).is_some_and(|it| it.draining));
        for member in ledger.members.iter().filter(|member| member.draining) {
            drains.began.entry(member.id).or_insert(self.now);
        }
        let parcels = ledger.parcels.keys().map(|&id| Name::Parcel(id));
        let names = parcels.chain(ledger.files.keys().map(|&id| Name::Page(id, 0)));
        let names = names.take_while(|_| !drains.began.is_empty());
        drains.holders = names.map(|name| (name, ledger.holders(name))).collect();
    }
}
