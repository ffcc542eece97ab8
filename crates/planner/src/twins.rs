//! Chooses the blocks whose second holders compute them, instead of receiving their records.
//!
//! A twin takes bytes off two links and puts a step on one processor. The aim is that the busiest
//! node needs as little time as possible. That maximum does not change with most single choices, so
//! the search minimizes the sum of a high power of every node's time instead, by
//! coordinate descent. Its coordinates are ranges of adjacent blocks with the same two holders. Of
//! each range the first few blocks get twins, so that twins lie together and share their halos.

use crate::tiling::{Tiler, WorkUnit};
use crate::traffic::{HeldBlock, Traffic, held_blocks};
use crate::workers::Workers;
use crate::{Assignment, Resources};

/// With this power, a node that is half as busy as the busiest counts for under 1%.
const POWER: i32 = 8;
const MAX_ROUNDS: usize = 16;
/// The steps of a block that has a twin count for this share of their cost. Measured costs vary by
/// such a factor, and a twin that is dropped and chosen again has to decode its chain.
const KEPT_TWIN_WEIGHT: f64 = 0.5;

/// What the second copies of some blocks cost.
#[derive(Clone, Copy, Default)]
struct Demand {
    work_ns: f64,
    cells: f64,
    /// The bytes between their two holders, less those that records alone would take.
    bytes: f64,
}

struct Range {
    /// The position of the first block in the plan.
    start: usize,
    runner: usize,
    holder: usize,
    /// The demand with no twin, with one, and so on.
    demands: Vec<Demand>,
    twins: usize,
}

#[derive(Clone, Copy, Default)]
struct Load {
    work_ns: f64,
    /// The cells that the worker has the memory to compute, beyond those that it does.
    spare_cells: f64,
    sent_bytes: f64,
    received_bytes: f64,
}

/// Gives twins to some of `assignments`, which have none. Returns each worker's work as a twin,
/// where a node's share is 1.
pub fn choose_twins(
    tiler: &Tiler<'_>,
    (traffic, resources): (&Traffic<'_>, &Resources<'_>),
    units: &[WorkUnit],
    assignments: &mut [Assignment],
) -> Vec<f64> {
    let (workers, mut work) = (tiler.workers, vec![0.0; tiler.workers.len()]);
    let blocks = held_blocks(workers, assignments, units).filter(|_| !resources.nodes.is_empty());
    let Some(blocks) = blocks else { return work };
    let mut search = Search::new(workers, (traffic, resources), units, &blocks);
    let mut ranges = ranges(tiler, traffic, &blocks);
    search.descend(&mut ranges);
    for range in ranges {
        for position in range.start..range.start + range.twins {
            assignments[position].has_twin = true;
            work[range.holder] += tiler.work(blocks[position].unit);
        }
    }
    work
}

/// The ranges that can have twins, each with as many as it had. Those whose cells are cheapest to
/// compute come first.
fn ranges(tiler: &Tiler<'_>, traffic: &Traffic<'_>, blocks: &[HeldBlock<'_>]) -> Vec<Range> {
    let kind = |it: &HeldBlock<'_>| (it.runner, it.holder, tiler.is_hot(it.unit), it.unit.shards);

    let (mut ranges, mut start) = (Vec::new(), 0);
    for range in blocks.chunk_by(|a, b| kind(a) == kind(b)) {
        let HeldBlock { runner, holder, unit, .. } = range[0];
        if unit.shards == 1 {
            let (demands, twins) = (
                demands(tiler, traffic, range),
                range.iter().filter(|it| had_twin(tiler, it.unit)).count(),
            );
            ranges.push(Range { start, runner, holder, demands, twins });
        }
        start += range.len();
    }
    let cell_ns = |it: &Range| it.demands.last().map_or(0.0, |all| all.work_ns / all.cells);
    ranges.sort_by(|a, b| cell_ns(a).total_cmp(&cell_ns(b)));
    ranges
}

fn had_twin(tiler: &Tiler<'_>, unit: &WorkUnit) -> bool {
    tiler.previous(unit.block).is_some_and(|it| it.has_twin)
}

fn demands(tiler: &Tiler<'_>, traffic: &Traffic<'_>, range: &[HeldBlock<'_>]) -> Vec<Demand> {
    let sums = range.iter().scan(Demand::default(), |sum, &HeldBlock { unit, .. }| {
        sum.work_ns += unit.ns() * if had_twin(tiler, unit) { KEPT_TWIN_WEIGHT } else { 1.0 };
        sum.cells += unit.cells();
        sum.bytes += traffic.block_bytes(unit, true) - traffic.block_bytes(unit, false);
        Some(Demand { bytes: sum.bytes + traffic.halo_bytes(sum.cells), ..*sum })
    });
    std::iter::once(Demand::default()).chain(sums).collect()
}

struct Search<'a> {
    workers: &'a Workers,
    traffic: &'a Traffic<'a>,
    loads: Vec<Load>,
}

impl<'a> Search<'a> {
    /// The loads with no twins.
    fn new(
        workers: &'a Workers,
        (traffic, resources): (&'a Traffic<'a>, &Resources<'_>),
        units: &[WorkUnit],
        blocks: &[HeldBlock<'_>],
    ) -> Search<'a> {
        let load = |(index, [sent_bytes, received_bytes]): (usize, [f64; 2])| {
            let spare_cells = resources.of(workers.node(index)).map_or(0.0, |it| it.max_cells);
            Load { work_ns: 0.0, spare_cells, sent_bytes, received_bytes }
        };
        let mut loads = Vec::from_iter(traffic.bytes(blocks).into_iter().enumerate().map(load));
        for unit in units {
            let load = &mut loads[unit.worker_index.expect("every unit has a worker")];
            load.work_ns += unit.ns();
            load.spare_cells -= unit.cells();
        }
        Search { workers, traffic, loads }
    }

    fn descend(&mut self, ranges: &mut [Range]) {
        ranges.iter().for_each(|range| self.count(range, 1.0));
        for _ in 0..MAX_ROUNDS {
            let mut has_changed = false;
            for range in ranges.iter_mut() {
                self.count(range, -1.0);
                let best = self.best_twins(range);
                has_changed |= std::mem::replace(&mut range.twins, best) != best;
                self.count(range, 1.0);
            }
            if !has_changed {
                return;
            }
        }
    }

    fn count(&mut self, range: &Range, sign: f64) {
        let (demand, holder) = (range.demands[range.twins], &mut self.loads[range.holder]);
        holder.work_ns += sign * demand.work_ns;
        holder.spare_cells -= sign * demand.cells;
        holder.received_bytes += sign * demand.bytes;
        self.loads[range.runner].sent_bytes += sign * demand.bytes;
    }

    fn strain(&self, index: usize, Load { work_ns, sent_bytes, received_bytes, .. }: Load) -> f64 {
        let steps_ns = work_ns / self.workers.speed(index);
        self.traffic.time_ns(index, steps_ns, [sent_bytes, received_bytes]).powi(POWER)
    }

    /// The best number of twins for a range that is not counted in the loads.
    fn best_twins(&self, &Range { runner, holder, ref demands, .. }: &Range) -> usize {
        let (load, other) = (self.loads[holder], self.loads[runner]);
        let strain = |demand: &Demand| {
            let (work_ns, received_bytes) =
                (load.work_ns + demand.work_ns, load.received_bytes + demand.bytes);
            self.strain(holder, Load { work_ns, received_bytes, ..load })
                + self.strain(runner, Load { sent_bytes: other.sent_bytes + demand.bytes, ..other })
        };
        let fitting = demands.iter().take_while(|it| it.cells <= load.spare_cells.max(0.0));
        let best = fitting.map(strain).enumerate().min_by(|a, b| a.1.total_cmp(&b.1));
        best.map_or(0, |(twins, _)| twins)
    }
}
