//! The plan for the rest of a cycle in which a node has been lost, if the plan in force has twins.
//!
//! Twins mean that moving a block is costly. The takeover has already sent each of the lost node's
//! blocks to a new holder, and a balanced plan would send most of them again. So the holders stay,
//! and only the twins are chosen again. The reserves are spread evenly, and so is that new work.

use crate::plan_cost::is_sound;
use crate::tiling::{Tiler, WorkUnit};
use crate::traffic::Traffic;
use crate::twins::choose_twins;
use crate::{Plan, Problem};

/// The previous plan without its lost nodes. `None` unless moves have to be repaid, and that plan
/// can still lose a node. `units` are its blocks, each with the worker that now runs it.
pub fn keep_takeover(
    problem: &Problem<'_>,
    tiler: &Tiler<'_>,
    traffic: &Traffic<'_>,
    units: &[WorkUnit],
) -> Option<Plan> {
    let previous = problem.previous.filter(|plan| {
        problem.min_gain > 1.0
            && plan.assignments.iter().any(|it| it.has_twin)
            && plan.assignments.iter().all(|it| it.shards.is_empty())
            && !is_sound(plan, tiler.workers)
    });
    let mut plan = previous?.clone();
    for assignment in &mut plan.assignments {
        assignment.nodes.retain(|&node| tiler.workers.worker_index(node).is_some());
        assignment.has_twin = false;
    }
    is_sound(&plan, tiler.workers).then(|| {
        choose_twins(tiler, (traffic, &problem.resources), units, &mut plan.assignments);
        plan
    })
}
