//! Judges a plan by the observations themselves, with none of the planner's estimates.

use std::collections::{BTreeMap, BTreeSet};

use stratus_grid::{Grid, Region};
use stratus_planner::{Assignment, Capacity, NodeId, Plan};

use crate::weather::Weather;

/// What a plan would do in one iteration.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    /// The busiest node's arithmetic over the mean, for its speed.
    pub work: f64,
    /// The least loaded node's work over the mean, for its speed.
    pub min_work: f64,
    /// The most bytes that a node flushes, over the mean, for its speed.
    pub flushed: f64,
    pub total_work_s: f64,
    /// The halo bytes between nodes, fetched for each block separately, over the observations'
    /// bytes.
    pub halo: f64,
    /// The mean number of blocks of a node. The next two fields are means too.
    pub blocks: f64,
    pub neighbours: f64,
    pub partners: f64,
    /// The most work that two nodes hold both copies of, as a part of the mean node's work.
    pub shared: f64,
    /// The largest part of a node's work that one partner would inherit.
    pub takeover: f64,
}

/// The processor time of each block.
pub fn block_costs_s(plan: &Plan, weather: &Weather) -> Vec<f64> {
    let grid = &weather.grid;
    let regions: Vec<Region> = plan.assignments.iter().map(|a| grid.region(a.block)).collect();
    let grown = |region: &Region, by| grid.surroundings(region, [by; 3])[0];
    let fixed_ns = |region: &Region| {
        60e3 + 13.5 * region.volume() as f64 + 1.5 * grown(region, 3).volume() as f64
    };
    let mut costs_ns: Vec<f64> = regions.iter().map(fixed_ns).collect();
    let mut inside = vec![Vec::new(); regions.len()];
    for &cell in &weather.cells {
        let key = grid.key(cell);
        inside[plan.assignments.partition_point(|a| a.block.first_key() <= key) - 1].push(cell);
    }
    for (index, region) in regions.iter().enumerate() {
        for (other, part) in grid.overlaps(&plan.assignments, |a| a.block, &grown(region, 2)) {
            let seen = inside[other].iter().filter(|&&cell| part.contains(cell)).count();
            costs_ns[index] +=
                seen as f64 * weather.weight * if other == index { 107.5 } else { 64.5 };
        }
    }
    costs_ns.into_iter().map(|ns| ns * 1e-9).collect()
}

impl Figures {
    pub fn of(plan: &Plan, weather: &Weather, nodes: &[Capacity]) -> Figures {
        Figures::with_costs(plan, weather, nodes, &block_costs_s(plan, weather))
    }

    pub fn with_costs(
        plan: &Plan,
        weather: &Weather,
        nodes: &[Capacity],
        costs_s: &[f64],
    ) -> Figures {
        let grid = &weather.grid;
        let [mut work, mut flushed] = [(); 2].map(|()| BTreeMap::<NodeId, f64>::new());
        let mut inherited: BTreeMap<(NodeId, NodeId), f64> = BTreeMap::new();
        let (mut halo_cells, mut neighbours) = (0, BTreeSet::new());
        for (assignment, cost_s) in plan.assignments.iter().zip(costs_s) {
            let (region, workers) = (grid.region(assignment.block), workers(assignment));
            let each_s = cost_s / workers.len() as f64;
            workers.iter().for_each(|&node| *work.entry(node).or_default() += each_s);
            *inherited.entry((assignment.nodes[0], assignment.nodes[1])).or_default() += each_s;
            for &holder in &assignment.nodes[..2] {
                *flushed.entry(holder).or_default() += region.volume() as f64;
            }
            let read = grid.surroundings(&region, [3; 3])[0];
            for (other, part) in grid.overlaps(&plan.assignments, |a| a.block, &read) {
                let source = plan.assignments[other].nodes[0];
                for &worker in workers.iter().filter(|&&worker| worker != source) {
                    halo_cells += part.volume();
                    neighbours.insert((worker, source));
                }
            }
        }
        let partners: BTreeSet<_> = inherited.keys().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
        let mut takeover: BTreeMap<NodeId, f64> = BTreeMap::new();
        for (&(runner, _), part_s) in &inherited {
            let most = takeover.entry(runner).or_default();
            *most = most.max(part_s / work[&runner]);
        }
        let count = nodes.len() as f64;
        let shared_s = |&(a, b): &(NodeId, NodeId)| -> f64 {
            [(a, b), (b, a)].iter().filter_map(|pair| inherited.get(pair)).sum()
        };
        Figures {
            work: levels(&work, nodes).fold(0.0, f64::max),
            min_work: levels(&work, nodes).fold(1.0, f64::min),
            flushed: levels(&flushed, nodes).fold(0.0, f64::max),
            total_work_s: work.values().sum(),
            halo: 16.0 * halo_cells as f64 / (32.0 * weather.weight * weather.cells.len() as f64),
            blocks: plan.assignments.len() as f64 / count,
            neighbours: neighbours.len() as f64 / count,
            partners: partners.len() as f64 / count,
            shared: partners.iter().map(shared_s).fold(0.0, f64::max) * count
                / work.values().sum::<f64>(),
            takeover: takeover.values().sum::<f64>() / takeover.len() as f64,
        }
    }
}

fn workers(assignment: &Assignment) -> &[NodeId] {
    if assignment.shards.is_empty() { &assignment.nodes[..1] } else { &assignment.shards }
}

fn levels(loads: &BTreeMap<NodeId, f64>, nodes: &[Capacity]) -> impl Iterator<Item = f64> {
    let mean = loads.values().sum::<f64>() / nodes.iter().map(|node| node.speed).sum::<f64>();
    nodes.iter().map(move |node| loads.get(&node.node).unwrap_or(&0.0) / node.speed / mean)
}

/// The parts of the state whose runner changes, and whose copy goes to a node that had none.
pub fn moved(grid: &Grid, old: &Plan, new: &Plan) -> [f64; 2] {
    let mut cells = [0; 2];
    for now in &new.assignments {
        for (index, part) in grid.overlaps(&old.assignments, |a| a.block, &grid.region(now.block)) {
            let before = &old.assignments[index].nodes;
            cells[0] += part.volume() * usize::from(before[0] != now.nodes[0]);
            cells[1] += part.volume() * usize::from(!before[..2].contains(&now.nodes[1]));
        }
    }
    cells.map(|cells| cells as f64 / grid.whole().volume() as f64)
}
