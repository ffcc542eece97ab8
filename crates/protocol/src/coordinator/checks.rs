//! Finds, for a new commit, which nodes have passed a check and which have given it unchecked blocks.

use std::collections::BTreeSet;

use super::receipts::Receipts;
use crate::ledger::{Checks, Placement};
use crate::message::LastStep;

/// The checks of an iteration that has a receipt for every block.
pub(super) fn of(receipts: &Receipts, placement: &Placement) -> Checks {
    let has_passed = |it: &LastStep| it.is_sampled || receipts.is_compared(it.block);
    let passes = receipts.last_steps.iter().filter(|(_, it)| has_passed(it));
    let passed = BTreeSet::from_iter(passes.clone().map(|&(node, _)| node));
    let mut unchecked = BTreeSet::new();
    for (position, assignment) in placement.plan.assignments.iter().enumerate() {
        let Some(author) = receipts.sole_author(assignment.block) else { continue };
        // A sample is of the last step that has no twin, and so does not vouch for one that has.
        if placement.twin(position).is_some() {
            unchecked.insert(author);
            continue;
        }
        let shards =
            (0..assignment.shards.len()).flat_map(|it| placement.shard_runner(position, it));
        unchecked.extend(shards.chain([author]).filter(|node| !passed.contains(node)));
    }
    let since = passes.map(|(_, it)| it.since).min().unwrap_or_default();
    Checks { passed: Vec::from_iter(passed), since, unchecked: Vec::from_iter(unchecked) }
}
