//! Decides which blocks there are, and which nodes run and hold them.

mod plan;
mod problem;

pub use plan::{Assignment, MachineId, NodeId, Plan};
pub use problem::{Capacity, Measurement, Problem, Sample};

/// A plan for `problem`, or `None` if its previous plan is good enough to keep.
pub fn plan(problem: &Problem<'_>) -> Option<Plan> {
    let blocks =
        problem.grid.tiles(problem.grid.whole().volume().div_ceil(4 * problem.nodes.len()));
    let count = blocks.len();
    let assign = |(index, block)| {
        let first = index * problem.nodes.len() / count;
        let mut chosen: Vec<&Capacity> = Vec::new();
        for candidate in problem.nodes[first..].iter().chain(&problem.nodes[..first]) {
            if chosen.len() < 4 && chosen.iter().all(|c| c.machine != candidate.machine) {
                chosen.push(candidate);
            }
        }
        Assignment { block, nodes: chosen.iter().map(|c| c.node).collect(), shards: Vec::new() }
    };
    let plan = Plan { assignments: blocks.into_iter().enumerate().map(assign).collect() };
    (problem.previous != Some(&plan)).then_some(plan)
}
