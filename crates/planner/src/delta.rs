//! A plan as its difference from the one before.
//!
//! The leader sends every plan to every node. At full size that is 400 times 110 kB, and the
//! commits that follow wait behind it. A correction leaves most assignments as they were.

use serde::{Deserialize, Serialize};

use crate::{Assignment, Plan};

/// The assignments of a plan that the one before it did not have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanDelta(pub Plan);

impl PlanDelta {
    /// The difference from `old` to `new`. Both plans cover the same grid.
    pub fn between(old: Option<&Plan>, new: &Plan) -> PlanDelta {
        let is_new = |it: &&Assignment| old.and_then(|old| old.at(it.block)) != Some(it);
        let assignments = new.assignments.iter().filter(is_new).cloned().collect();
        PlanDelta(Plan { assignments, ..*new })
    }

    /// The new plan: these assignments, and those of `old` that overlap none of them.
    pub fn apply(self, old: Option<&Plan>) -> Plan {
        let PlanDelta(mut plan) = self;
        let is_kept = |it: &&Assignment| {
            plan.at(it.block).is_none_or(|next| next.block.first_key() > *it.block.keys().end())
        };
        let old = old.into_iter().flat_map(|old| &old.assignments);
        let kept = Vec::from_iter(old.filter(is_kept).cloned());
        plan.assignments.extend(kept);
        // The list is two sorted sequences, which this sort merges.
        plan.assignments.sort_by_key(|assignment| assignment.block);
        plan.assignments.shrink_to_fit();
        plan
    }

    /// How many assignments have changed.
    pub fn changed_blocks(&self) -> usize {
        self.0.assignments.len()
    }
}
