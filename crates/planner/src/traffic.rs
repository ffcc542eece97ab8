//! What a plan sends over each node's link in one iteration, and how long the node then needs.
//!
//! A byte takes processor time, which adds to that of the steps. It also takes time on the link,
//! which works while the processors do, and so counts only as the link fills. But nothing hides
//! the large records with which a cycle begins and ends (journal 8500).
//!
//! Halos are estimated from the number of cells in each range of adjacent blocks, as if the range
//! were a cube. Finding every block's neighbours would take longer than the rest of the planning.

use crate::cost::Costs;
use crate::granularity::halo_share;
use crate::tiling::WorkUnit;
use crate::workers::Workers;
use crate::{Assignment, Capacity, Problem};

/// The part of a link's tested rate that an iteration can use. Records come in bursts, and from few
/// peers at a time.
const USABLE_LINK: f64 = 0.5;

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

pub struct Traffic<'a> {
    problem: &'a Problem<'a>,
    costs: &'a Costs,
    byte_ns: Vec<ByteCost>,
}

/// The time for a worker to send one byte and receive one, on the scale of the blocks' costs.
#[derive(Clone, Copy, Default)]
struct ByteCost {
    /// The time that adds to that of the steps.
    serial_ns: f64,
    link_ns: f64,
}

impl<'a> Traffic<'a> {
    pub fn new(problem: &'a Problem<'a>, costs: &'a Costs, workers: &Workers) -> Traffic<'a> {
        let cores = |it: &Capacity| Some(problem.resources.of(it.node)?.shared_cores(it.threads));
        let cores = Vec::from_iter(problem.nodes.iter().filter_map(cores));
        let mean_cores = cores.iter().sum::<f64>() / cores.len().max(1) as f64;
        let work_ns_per_s = 1e9 * mean_cores / costs.real_time(problem);
        let byte_ns = |worker_index| {
            let known = problem.resources.of(workers.node(worker_index));
            known.map_or_else(ByteCost::default, |it| {
                let full_ns = work_ns_per_s / it.link_bytes_per_s;
                let processor_ns = work_ns_per_s * it.byte_s(workers.threads_of(worker_index));
                let link_ns = if it.has_wire { full_ns / USABLE_LINK } else { 0.0 };
                let exposed_ns = link_ns * problem.resources.exposed_share;
                ByteCost { serial_ns: processor_ns + exposed_ns, link_ns: link_ns - exposed_ns }
            })
        };
        Traffic { problem, costs, byte_ns: (0..workers.len()).map(byte_ns).collect() }
    }

    /// The time that a worker needs for steps that take it `steps_ns`, and for these bytes.
    ///
    /// It is a smooth maximum of its processors' time and its link's: 2% above the longer if the other
    /// is half as long, and 19% above if they are equal, since they then wait for each other.
    pub fn time_ns(&self, worker_index: usize, steps_ns: f64, [sent, received]: [f64; 2]) -> f64 {
        let cost = self.byte_ns[worker_index];
        let serial_ns = steps_ns + cost.serial_ns * sent.midpoint(received);
        let link_ns = cost.link_ns * sent.max(received);
        match link_ns > 0.0 {
            true => (serial_ns.powi(4) + link_ns.powi(4)).sqrt().sqrt(),
            false => serial_ns,
        }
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
}
