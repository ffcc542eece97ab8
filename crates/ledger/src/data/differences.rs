//! Which holders of a commit may have its blocks only as differences from earlier iterations.
//!
//! Such a copy is lost with any record of its chain. Holders rewrite the blocks of a durable commit
//! whole, and then say so. Until then the copy can be read, but nothing is dropped on the strength of
//! it: neither the anchor from which the commit can be recomputed, nor another copy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stratus_planner::NodeId;

use crate::{Holders, Index, Ledger, Name, NodeHealth, StateId};

/// The holders of one checkpoint that may have differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Differences {
    /// `None` stands for all the holders. Most commits are dropped before anyone asks, and a list
    /// would cost a visit to every block.
    nodes: Option<BTreeSet<NodeId>>,
    /// The last entry that added to them. What a node found before it may be out of date.
    since: Index,
}

impl Default for Differences {
    fn default() -> Self {
        Differences { nodes: Some(BTreeSet::new()), since: Index(0) }
    }
}

impl Differences {
    pub fn on_all_holders(since: Index) -> Self {
        Differences { nodes: None, since }
    }

    pub fn may_be_on(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node))
    }

    pub fn add(&mut self, node: NodeId, since: Index) {
        if let Some(nodes) = &mut self.nodes {
            nodes.insert(node);
        }
        self.since = since;
    }

    /// Records that `node`, one of `holders`, had no difference when its ledger was at `as_of`.
    pub fn remove(&mut self, node: NodeId, as_of: Index, holders: impl Iterator<Item = NodeId>) {
        if self.since <= as_of {
            self.nodes.get_or_insert_with(|| holders.collect()).remove(&node);
        }
    }

    /// Forgets a node that is no longer a holder.
    pub fn void(&mut self, node: NodeId) {
        if let Some(nodes) = &mut self.nodes {
            nodes.remove(&node);
        }
    }
}

impl Ledger {
    /// Whether `node` has yet to say that all its blocks of `state` are whole.
    pub fn may_have_differences(&self, node: NodeId, state: StateId) -> bool {
        self.checkpoints.get(&state).is_some_and(|it| it.differences.may_be_on(node))
    }

    /// Whether `state` has all its copies, in both rooms if there are two, and none needs an earlier record.
    pub fn stands_alone(&self, state: StateId) -> bool {
        let wanted = self.copies_wanted();
        self.checkpoints.get(&state).is_some_and(|checkpoint| {
            checkpoint.all_holders().all(|mut holders| {
                holders.retain(|&mut node| !checkpoint.differences.may_be_on(node));
                self.may_replace(&holders, wanted)
            })
        })
    }

    /// Leaves of the `holders` of a value those that can take another's place.
    pub(crate) fn retain_whole(&self, name: Name, holders: &mut Holders) {
        holders.retain(|&mut node| !self.awaits_rewrite(node, name));
    }

    /// Whether `node` may never rewrite its copy of a value, so that another node has to make one.
    /// The copies of a draining node are replaced in any case.
    pub fn is_late_to_rewrite(&self, node: NodeId, name: Name) -> bool {
        let member = self.member(node);
        member.health != NodeHealth::Up && !member.draining && self.awaits_rewrite(node, name)
    }

    fn awaits_rewrite(&self, node: NodeId, name: Name) -> bool {
        matches!(name, Name::Block(id)
            if self.may_have_differences(node, id.state()) && self.is_durable(id.state()))
    }
}
