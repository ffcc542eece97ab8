//! The plan for the rest of a cycle in which a node has been lost, if the plan in force has twins.
//!
//! Twins mean that moving a block is costly. The takeover has already sent each of the lost node's
//! blocks to a new holder, and a balanced plan would send most of them again. So the holders stay.
//! The new ones go on receiving records: as twins they would need rows from every node, and halos.

use crate::plan_cost::is_sound;
use crate::workers::Workers;
use crate::{Plan, Problem};

/// The previous plan without its lost nodes. `None` unless the cycle will soon end, and that plan can
/// still lose a node.
pub fn keep_takeover(problem: &Problem<'_>, workers: &Workers) -> Option<Plan> {
    let previous = problem.previous.filter(|plan| {
        problem.keeps_takeovers()
            && plan.assignments.iter().all(|it| it.shards.is_empty())
            && !is_sound(problem, plan, workers)
    });
    let mut plan = previous?.clone();
    for assignment in &mut plan.assignments {
        let twin = assignment.twin();
        assignment.nodes.retain(|&node| workers.worker_index(node).is_some());
        assignment.has_twin &= assignment.twin() == twin;
    }
    is_sound(problem, &plan, workers).then_some(plan)
}
