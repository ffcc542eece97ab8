//! What a fork must take from its parent, and keep.
//!
//! Its cells are checked like any other commit's, against the reference on the batches that its
//! history lists.

use std::collections::BTreeSet;

use stratus_grid::Block;
use stratus_protocol::ledger::{Ack, Fork, Incarnation, Simulation};
use stratus_protocol::{Ledger, Name, NodeId};

use super::{Oracle, Promise, last_iteration};

/// The copies of a commit's blocks, each with the incarnation of the node that acknowledged it.
pub(super) type Copies = BTreeSet<(Block, NodeId, Incarnation)>;

impl Oracle {
    /// Whether the history of a fork must list this batch of its parent.
    pub(super) fn inherits(&self, fork: &Fork, id: &String, ack: &Ack) -> bool {
        let (from, first) = (fork.iteration, ack.first_iteration);
        let last_in_parent = last_iteration(&self.origins[&fork.parent].definition, ack);
        let last_in_fork = last_iteration(&fork.definition, ack);
        let would_be_revived =
            last_in_parent <= from && from <= last_in_fork && last_in_parent < last_in_fork;
        (fork.later_batches || first <= from) && !fork.without.contains(id) && !would_be_revived
    }

    /// Checks that the ledger gives up a copy of a fork's first commit only when the holder has
    /// gone down or has joined again, or the copy was proved to be surplus. A fork cannot recompute
    /// that commit.
    pub(super) fn check_fork_copies(&mut self, ledger: &Ledger) {
        let before = std::mem::take(&mut self.fork_copies);
        let is_kept =
            |sim: &&Simulation| sim.base.sim != sim.id && sim.oldest() == sim.base.iteration;
        for fork in ledger.simulations.values().filter(is_kept) {
            let copies = self.fork_copies.entry(fork.base).or_insert_with(|| copies(ledger, fork));
            let lost = before.get(&fork.base).into_iter().flat_map(|it| it.difference(copies));
            let mut lost = lost.filter(|&&(block, node, _)| {
                !self.surplus.contains(&(Name::Block(fork.base.block(block)), node))
            });
            let stands = |&&(_, node, incarnation): &&(Block, NodeId, Incarnation)| {
                let member = ledger.member(node);
                member.is_alive() && member.incarnation == incarnation
            };
            if let Some((block, node, _)) = lost.find(stands) {
                let name = &fork.name;
                Promise::Durable
                    .broken(format_args!("{name} lost the copy of {block:?} on {node}"));
            }
        }
    }
}

fn copies(ledger: &Ledger, fork: &Simulation) -> Copies {
    let checkpoint = &ledger.checkpoints[&fork.base];
    let blocks = checkpoint.plan().blocks().zip(checkpoint.all_holders());
    let held = blocks.flat_map(|(block, holders)| holders.into_iter().map(move |it| (block, it)));
    held.map(|(block, node)| (block, node, ledger.member(node).incarnation)).collect()
}
