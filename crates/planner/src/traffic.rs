//! What a plan sends over each node's link in one iteration, and how long that takes.
//!
//! Halos are estimated from the number of cells in each range of adjacent blocks, as if the range
//! were a cube. Finding every block's neighbours would take longer than the rest of the planning.

use crate::cost::Costs;
use crate::granularity::halo_share;
use crate::tiling::WorkUnit;
use crate::workers::Workers;
use crate::{Assignment, Problem};

/// The share of a link's peak rate that a plan may use. Links drift, transfers wait for steps, and
/// anchors and readers need some of the rest.
const USABLE_LINK: f64 = 0.7;
/// A link that is full both ways takes about this share of a node's cores, and at most this many.
/// No node can measure that, because the kernel or a tunnel spends most of it (journal 1540).
const FULL_LINK_SHARE: f64 = 0.25;
const FULL_LINK_CORES: f64 = 2.5;

/// A block, and the workers that hold it.
#[derive(Clone, Copy)]
pub struct HeldBlock<'a> {
    pub unit: &'a WorkUnit,
    pub runner: usize,
    pub holder: usize,
    pub has_twin: bool,
}

/// The blocks of `assignments`, which `units` measure. `None` unless each has two workers.
pub fn held_blocks<'a>(
    workers: &Workers,
    assignments: &[Assignment],
    units: &'a [WorkUnit],
) -> Option<Vec<HeldBlock<'a>>> {
    let held = |(assignment, unit): (&Assignment, _)| {
        let mut ranked = workers.worker_indices(&assignment.nodes);
        let (runner, holder) = ranked.next().zip(ranked.next())?;
        Some(HeldBlock { unit, runner, holder, has_twin: assignment.has_twin })
    };
    assignments.iter().zip(units.iter().filter(|unit| unit.shard == 0)).map(held).collect()
}

/// What the traffic of an iteration takes, on the scale of the blocks' costs.
#[derive(Clone, Copy, Default)]
pub struct LinkTimes {
    /// The longest time for which a link is occupied.
    pub busiest_ns: f64,
    /// The processor time of the mean worker.
    pub carrying_ns: f64,
}

impl LinkTimes {
    /// How long an iteration takes, if its steps take `work_ns`.
    pub fn beside(self, work_ns: f64) -> f64 {
        (work_ns + self.carrying_ns).max(self.busiest_ns)
    }
}

pub struct Traffic<'a> {
    problem: &'a Problem<'a>,
    costs: &'a Costs,
    /// For each worker, the work that a node of mean speed does while the link carries a byte.
    byte_ns: Vec<f64>,
    /// The share of a node's processor time that one direction of its link takes while occupied.
    carrying_share: f64,
}

impl<'a> Traffic<'a> {
    pub fn new(problem: &'a Problem<'a>, costs: &'a Costs, workers: &Workers) -> Traffic<'a> {
        let nodes = problem.resources.nodes;
        let mean_cores = nodes.iter().map(|it| it.cores).sum::<f64>() / nodes.len().max(1) as f64;
        let work_ns_per_s = 1e9 * mean_cores / costs.real_time(problem);
        let byte_ns = |worker_index| {
            let known = problem.resources.of(workers.node(worker_index));
            known.map_or(0.0, |it| work_ns_per_s / (USABLE_LINK * it.link_bytes_per_s))
        };
        let carrying_share =
            FULL_LINK_SHARE.min(FULL_LINK_CORES / mean_cores.max(1.0)) * USABLE_LINK / 2.0;
        Traffic {
            problem,
            costs,
            carrying_share,
            byte_ns: (0..workers.len()).map(byte_ns).collect(),
        }
    }

    /// The time for which `bytes` occupy a worker's link, on the scale of the blocks' costs.
    pub fn ns(&self, worker_index: usize, bytes: f64) -> f64 {
        self.byte_ns[worker_index] * bytes
    }

    /// The processor time for which sending or receiving `bytes` occupies a worker.
    pub fn carrying_ns(&self, worker_index: usize, bytes: f64) -> f64 {
        self.carrying_share * self.ns(worker_index, bytes)
    }

    /// What a second holder receives for one block, apart from halos: its rows or its record.
    pub fn block_bytes(&self, unit: &WorkUnit, has_twin: bool) -> f64 {
        match has_twin {
            true => self.costs.rows(unit.cost) * self.problem.resources.row_bytes,
            false => unit.cells() * self.problem.resources.record_cell_bytes,
        }
    }

    /// What a node receives as the halo of this many adjacent cells.
    pub fn halo_bytes(&self, cells: f64) -> f64 {
        cells * halo_share(self.problem, cells.max(1.0)) * self.problem.resources.halo_cell_bytes
    }

    /// The bytes that each worker sends and receives.
    pub fn bytes(&self, blocks: &[HeldBlock<'_>]) -> Vec<[f64; 2]> {
        let mut bytes = vec![[0.0; 2]; self.byte_ns.len()];
        let halo =
            |of: &[HeldBlock<'_>]| self.halo_bytes(of.iter().map(|it| it.unit.cells()).sum());
        for run in blocks.chunk_by(|a, b| a.runner == b.runner) {
            let (runner, own_halo) = (run[0].runner, halo(run));
            bytes[runner] = bytes[runner].map(|sum| sum + own_halo);
            for held in run.chunk_by(|a, b| (a.holder, a.has_twin) == (b.holder, b.has_twin)) {
                let each = held.iter().map(|it| self.block_bytes(it.unit, it.has_twin));
                let all = each.sum::<f64>() + if held[0].has_twin { halo(held) } else { 0.0 };
                bytes[runner][0] += all;
                bytes[held[0].holder][1] += all;
            }
        }
        bytes
    }

    pub fn times(&self, blocks: &[HeldBlock<'_>]) -> LinkTimes {
        let (mut times, count) = (LinkTimes::default(), self.byte_ns.len() as f64);
        for (index, [sent, received]) in self.bytes(blocks).into_iter().enumerate() {
            times.busiest_ns = times.busiest_ns.max(self.ns(index, sent.max(received)));
            times.carrying_ns += self.carrying_ns(index, sent + received) / count;
        }
        times
    }
}
