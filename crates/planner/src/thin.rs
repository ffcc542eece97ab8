//! One block for each node, where shares take only milliseconds.
//!
//! An iteration's cost is then mostly that of its messages and records, whatever their size. One
//! block has the fewest of both: at most 26 neighbours of its size, one record and one copy. Shares
//! differ by a factor of two, which costs less than the blocks that would even them (journal 1781).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use stratus_grid::Block;

use crate::plan_cost::is_sound;
use crate::tiling::{Tiler, WorkUnit};
use crate::workers::{Workers, scatter};
use crate::{Assignment, Plan, Problem};

/// A share is thin up to this weight, if there are this many nodes. Fewer are each other's neighbours
/// under any plan, and save only records, so their weight is less in proportion.
const MAX_SHARE_NS: f64 = 16e6;
const MANY_NODES: usize = 64;
/// What a cell costs outside its step, as a part of halos and of two flushed records.
const CELL_TRAFFIC_NS: f64 = 100.0;
/// A node below this speed gets no block, since it cannot get a smaller one.
const MIN_SPEED: f64 = 0.5;
/// The previous plan, and each of its cuts, is kept unless another is better by this factor.
const INERTIA: f64 = 1.25;
const RANKS: usize = 4;

/// Whether the shares are thin. `tiler` must not know the previous plan, nor must its workers depend on
/// it: a thin plan and an ordinary one name different nodes, and would otherwise alternate.
pub fn applies(problem: &Problem<'_>, tiler: &Tiler<'_>) -> bool {
    let (count, root) = (runners(tiler).count(), tiler.unit(Block::ROOT, None));
    let max_share_ns = MAX_SHARE_NS * count.min(MANY_NODES) as f64 / MANY_NODES as f64;
    // Among few nodes, a lost one would double another's share, unless idle ones can replace it.
    let can_lose_one = count >= MANY_NODES || problem.nodes.len() >= 2 * tiler.workers.len();
    can_lose_one
        && weight(&root) <= max_share_ns * count as f64
        && !problem.memory.is_short
        // A crowded block that cannot be cut needs shards.
        && max_weight(&divide(problem, tiler)) <= 2.0 * max_share_ns
}

/// A block for each worker, in key order.
pub fn divide(problem: &Problem<'_>, tiler: &Tiler<'_>) -> Vec<WorkUnit> {
    let (count, root) = (runners(tiler).count(), tiler.unit(Block::ROOT, None));
    let entry = |unit: &WorkUnit| {
        let before = tiler.previous(unit.block).map(|it| problem.grid.region(it.block));
        let was_cut = before.is_some_and(|it| it.volume() < unit.region.volume());
        ((weight(unit) * if was_cut { INERTIA } else { 1.0 }) as u64, Reverse(unit.block))
    };
    let (mut heaviest, mut units) = (BinaryHeap::from([entry(&root)]), Vec::new());
    while let Some((_, Reverse(block))) = heaviest.pop() {
        let (unit, others) = (tiler.unit(block, None), heaviest.len() + units.len());
        match (others + 1 < count).then(|| tiler.halves(&unit)).flatten() {
            Some(halves) => heaviest.extend(halves.iter().map(entry)),
            None => units.push(unit),
        }
    }
    units.sort_by_key(WorkUnit::place);
    units
}

/// The holders of `units`, or `None` if the previous plan is about as good.
pub fn assign(
    problem: &Problem<'_>,
    tiler: &Tiler<'_>,
    units: Vec<WorkUnit>,
) -> Option<Vec<Assignment>> {
    let is_kept = problem.previous.is_some_and(|plan| may_keep(problem, plan, tiler, &units));
    (!is_kept).then(|| place(tiler, units))
}

/// The whole grid as one block with a twin, so that no step or flush waits for a message. `None` if
/// the previous plan is that already.
pub fn assign_whole(problem: &Problem<'_>, tiler: &Tiler<'_>) -> Option<Vec<Assignment>> {
    let units = vec![tiler.unit(Block::ROOT, None)];
    let whole = problem.previous.filter(|plan| plan.is_whole());
    let is_kept = whole.is_some_and(|plan| may_keep(problem, plan, tiler, &units));
    let twinned = |it: Assignment| Assignment { has_twin: it.nodes.len() > 1, ..it };
    (!is_kept).then(|| place(tiler, units).into_iter().map(twinned).collect())
}

fn place(tiler: &Tiler<'_>, mut units: Vec<WorkUnit>) -> Vec<Assignment> {
    let mut is_free = vec![false; tiler.workers.len()];
    runners(tiler).for_each(|worker_index| is_free[worker_index] = true);
    let overlaps = units.iter().enumerate().flat_map(|(at, unit)| {
        tiler.previous_runners(unit).map(move |(runner, cells)| (Reverse(cells), at, runner))
    });
    let mut overlaps = Vec::from_iter(overlaps);
    overlaps.sort_unstable();
    for (_, at, runner) in overlaps {
        if units[at].worker_index.is_none() && std::mem::take(&mut is_free[runner]) {
            units[at].worker_index = Some(runner);
        }
    }
    let mut free = (0..is_free.len()).filter(|&worker_index| is_free[worker_index]);
    let runner = |unit: &WorkUnit| Vec::from_iter(unit.worker_index.or_else(|| free.next()));
    let (workers, mut ranked) = (tiler.workers, Vec::from_iter(units.iter().map(runner)));
    let before = |unit: &WorkUnit| {
        let nodes = tiler.previous(unit.block).map_or(&[][..], |it| &it.nodes);
        Vec::from_iter(workers.worker_indices(nodes))
    };
    let before = Vec::from_iter(units.iter().map(before));
    for _ in 1..RANKS.min(workers.machines()) {
        add_rank(workers, &mut ranked, &before);
    }
    let assign = |(unit, ranked): (&WorkUnit, Vec<usize>)| Assignment {
        block: unit.block,
        nodes: ranked.into_iter().map(|worker_index| workers.node(worker_index)).collect(),
        shards: Vec::new(),
        has_twin: false,
    };
    units.iter().zip(ranked).map(assign).collect()
}

/// Adds a worker to each block's `ranked` ones, so that each worker has this rank about once. A block
/// keeps the next of those that it had `before`, if that one suits it.
fn add_rank(workers: &Workers, ranked: &mut [Vec<usize>], before: &[Vec<usize>]) {
    // In order of importance. A second holder must be apart, and a reserve should be.
    let flaws = |own: &[usize], other: usize| {
        let last_two = || own.iter().rev().take(2);
        [
            own.iter().any(|&it| workers.share_machine(it, other)),
            last_two().any(|&it| !workers.apart(it, other)),
            workers.speed(other) < MIN_SPEED,
        ]
    };
    let (mut loads, mut lacking) = (vec![0; workers.len()], Vec::new());
    for (own, before) in ranked.iter_mut().zip(before) {
        match before.iter().find(|&&it| loads[it] < 2 && flaws(own, it) == [false; 3]) {
            Some(&kept) => {
                loads[kept] += 1;
                own.push(kept);
            }
            None => lacking.push(own),
        }
    }
    for own in lacking {
        let start = scatter(own[0] * RANKS + own.len()) % workers.len();
        let mut best = (([true; 3], usize::MAX), start);
        for other in (start..workers.len()).chain(0..start) {
            let burden = (flaws(own, other), loads[other]);
            best = if burden < best.0 { (burden, other) } else { best };
            if burden == Default::default() {
                break;
            }
        }
        loads[best.1] += 1;
        own.push(best.1);
    }
}

fn may_keep(problem: &Problem<'_>, plan: &Plan, tiler: &Tiler<'_>, new: &[WorkUnit]) -> bool {
    let gain = INERTIA.max(problem.min_gain);
    let old = Vec::from_iter(plan.blocks().map(|block| tiler.unit(block, None)));
    let is_quick = |it: &Assignment| {
        let runner = tiler.workers.worker_index(it.nodes[0]);
        runner.is_some_and(|runner| tiler.workers.speed(runner) >= MIN_SPEED)
    };
    is_sound(problem, plan, tiler.workers)
        && plan.assignments.iter().all(is_quick)
        && (old.len() == new.len() || problem.min_gain > 1.0)
        && max_weight(&old) <= max_weight(new) * gain
}

fn runners(tiler: &Tiler<'_>) -> impl Iterator<Item = usize> {
    (0..tiler.workers.len()).filter(|&worker_index| tiler.workers.speed(worker_index) >= MIN_SPEED)
}

fn weight(unit: &WorkUnit) -> f64 {
    unit.ns() + unit.cells() * CELL_TRAFFIC_NS
}

fn max_weight(units: &[WorkUnit]) -> f64 {
    units.iter().map(weight).fold(0.0, f64::max)
}
