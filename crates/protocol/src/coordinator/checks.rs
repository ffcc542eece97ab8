//! Finds the nodes on whose word alone a new commit rests.

use std::collections::BTreeSet;

use super::receipts::Receipts;
use crate::ledger::{Checks, Definition, Placement};

/// The checks of an iteration that has a receipt for every block.
pub(super) fn of(receipts: &Receipts, placement: &Placement, definition: &Definition) -> Checks {
    let mut lone = BTreeSet::new();
    for (position, assignment) in placement.plan.assignments.iter().enumerate() {
        lone.extend(receipts.sole_author(assignment.block));
        // A runner and its twin fold the same shards. A node may have given its shard and then left.
        if assignment.shards.len() > 1 && !definition.verifies_all {
            let shards = 0..assignment.shards.len();
            lone.extend(shards.flat_map(|it| placement.shard_runner(position, it)));
            lone.extend(assignment.shards.iter().copied());
        }
    }
    Checks::lone(lone)
}
