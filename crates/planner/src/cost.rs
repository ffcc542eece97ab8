//! What a block's step will cost: a model, corrected by whatever has been measured.

use std::cell::RefCell;
use std::collections::HashMap;

use stratus_grid::{Block, Grid, Margin, Region};

use crate::correction::Correction;
use crate::density::Density;
use crate::{Measurement, Plan, Problem};

// The cost of one observation, fitted to the storm model. Only the ratios of the costs matter.
const OBSERVATION_NS: f64 = 45.0;
const TRANSITION_NS: f64 = 0.5;
/// An ordered transition is stored, sorted and passed to the aggregate (journal 146).
const ORDERED_TRANSITION_NS: f64 = 17.0;
/// The relative cost of an observation just outside a block, which emits to few of its cells.
const BORDER_SHARE: f64 = 0.6;
/// The cost of one cell: aggregating, hashing and encoding it.
const CELL_NS: f64 = 15.0;
const HALO_CELL_NS: f64 = 1.5;
const BLOCK_NS: f64 = 60_000.0;
/// The real time of a modelled nanosecond, until a run has been measured.
const GUESSED_REAL_TIME: f64 = 0.8;

/// The density tree's resolution: enough to place a cut within a few percent of a node's work.
const DENSITY_LEAVES_PER_NODE: usize = 128;
/// When counting around a block, a subtree with less than this fraction of the block's observations
/// is not descended into.
const NEGLIGIBLE_PART: f64 = 1.0 / 64.0;
const FITTING_ROUNDS: usize = 12;

/// The processor time of one block's step.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The time for the observations that reach the block. Shards divide this time.
    pub observations_ns: f64,
    /// The time for the block's own cells.
    pub cells_ns: f64,
    /// The time for reading the block's halo and computing its overlap, plus a fixed cost for each block.
    pub overhead_ns: f64,
}

impl Cost {
    pub fn total_ns(&self) -> f64 {
        self.observations_ns + self.cells_ns + self.overhead_ns
    }

    /// The cost of one of `shards` equal shards, each of which reads and totals every cell.
    pub fn shard_ns(&self, shards: usize) -> f64 {
        self.observations_ns / shards as f64 + self.cells_ns + self.overhead_ns
    }

    /// How many shards there can be before their cells add a quarter to the observations' cost.
    pub fn affordable_shards(&self) -> f64 {
        self.observations_ns / (4.0 * (self.cells_ns + self.overhead_ns))
    }
}

impl Problem<'_> {
    /// The cost of one observation, before any is measured.
    fn observation_ns(&self) -> f64 {
        let span = |axis: usize| f64::from((2 * self.reach[axis] + 1).min(self.grid.shape()[axis]));
        let transition_ns = if self.ordered { ORDERED_TRANSITION_NS } else { TRANSITION_NS };
        OBSERVATION_NS + (0..3).map(span).product::<f64>() * transition_ns
    }

    /// How many cells cost as much as one observation, by what `plan` had measured.
    pub fn observation_cells(&self, plan: &Plan) -> f64 {
        let measured = f64::from(plan.observation_percent) / 100.0;
        measured * self.observation_ns() / CELL_NS
    }
}

/// For each block of `plan`, the fraction of all observations that reach it. `None` if there are no
/// samples.
pub fn observation_shares(problem: &Problem<'_>, plan: &Plan) -> Option<Vec<(Block, f32)>> {
    let total: f64 = problem.samples.iter().map(|sample| f64::from(sample.weight)).sum();
    (total > 0.0).then(|| {
        let costs = Costs::new(&Problem { measurements: &[], ..*problem });
        let share = |block| costs.observations(&problem.grid.region(block)).1 / total;
        plan.blocks().map(|block| (block, share(block) as f32)).collect()
    })
}

/// Gives the cost of any block.
pub struct Costs {
    grid: Grid,
    reach: Margin,
    halo: Margin,
    overlap: Margin,
    observation_ns: f64,
    density: Density,
    /// A cache of modelled costs, since the same blocks are split and merged repeatedly.
    modelled: RefCell<HashMap<Block, Cost>>,
    /// The measured scale factors of the model's observation term and cell term.
    scales: [f64; 2],
    correction: Correction,
}

impl Costs {
    pub fn new(problem: &Problem<'_>) -> Costs {
        let &Problem { grid, reach, halo, overlap, samples, nodes, .. } = problem;
        let density = Density::new(&grid, samples, DENSITY_LEAVES_PER_NODE * nodes.len());
        let (modelled, correction) = Default::default();
        let percent = problem.previous.map_or(100, |plan| plan.observation_percent);
        let scales = [f64::from(percent) / 100.0, 1.0];
        let observation_ns = problem.observation_ns();
        let mut costs = Costs {
            grid,
            reach,
            halo,
            overlap,
            observation_ns,
            density,
            modelled,
            scales,
            correction,
        };
        costs.learn(problem.measurements, problem.previous);
        costs
    }

    /// See [`Plan::observation_percent`].
    pub fn observation_percent(&self) -> u16 {
        ((100.0 * self.scales[0] / self.scales[1]).round() as u16).max(1)
    }

    /// The real processor time of a nanosecond of these costs.
    pub fn real_time(&self, problem: &Problem<'_>) -> f64 {
        if !problem.measurements.is_empty() {
            return 1.0;
        }
        problem.resources.last.filter(|it| it.cpu_s > 0.0).map_or(GUESSED_REAL_TIME, |last| {
            let cells_ns = self.grid.whole().volume() as f64 * CELL_NS;
            1e9 * last.cpu_s / (cells_ns + last.rows as f64 * self.observation_ns * self.scales[0])
        })
    }

    /// About how many observations a block with this `cost` triggers.
    pub fn rows(&self, cost: Cost) -> f64 {
        cost.observations_ns / (self.observation_ns * self.scales[0])
    }

    pub fn of(&self, block: Block) -> Cost {
        let (model, factor) = (self.modelled(block), self.correction.factor(block));
        Cost {
            observations_ns: model.observations_ns * self.scales[0] * factor,
            cells_ns: model.cells_ns * self.scales[1] * factor,
            overhead_ns: model.overhead_ns * self.scales[1] * factor,
        }
    }

    fn modelled(&self, block: Block) -> Cost {
        *self.modelled.borrow_mut().entry(block).or_insert_with(|| self.model(block))
    }

    /// The number of observations in `region`, and the number that reach it.
    fn observations(&self, region: &Region) -> (f64, f64) {
        let inside = self.density.within(region, 0.0);
        let negligible = NEGLIGIBLE_PART * inside;
        (inside, self.sum_around(region, self.reach, |part| self.density.within(part, negligible)))
    }

    fn model(&self, block: Block) -> Cost {
        let region = self.grid.region(block);
        let (inside, seen) = self.observations(&region);
        let read = self.sum_around(&region, self.halo, |part| part.volume() as f64);
        let cells = region.volume() as f64;
        Cost {
            observations_ns: (inside + BORDER_SHARE * (seen - inside).max(0.0))
                * self.observation_ns,
            cells_ns: cells * CELL_NS,
            overhead_ns: (read - cells) * HALO_CELL_NS
                + (self.computed_cells(&region) - cells) * CELL_NS
                + BLOCK_NS,
        }
    }

    /// The cells that the step of `region` computes in an average sweep.
    pub fn computed_cells(&self, region: &Region) -> f64 {
        match self.overlap {
            [0, 0, 0] => region.volume() as f64,
            overlap => self.sum_around(region, overlap, |part| part.volume() as f64),
        }
    }

    fn sum_around(&self, region: &Region, margin: Margin, of: impl Fn(&Region) -> f64) -> f64 {
        if self.grid.periodic().contains(&true) {
            return self.grid.surroundings(region, margin).iter().map(of).sum();
        }
        // Avoid `surroundings`, which allocates: this is the planner's inner loop.
        let shape = self.grid.shape();
        of(&Region {
            low: std::array::from_fn(|a| region.low[a].saturating_sub(margin[a])),
            high: std::array::from_fn(|a| region.high[a].saturating_add(margin[a]).min(shape[a])),
        })
    }

    /// Fits the two scale factors to all the measurements, which averages out noise. The
    /// [`Correction`] handles only what those factors cannot explain.
    fn learn(&mut self, measurements: &[Measurement], plan: Option<&Plan>) {
        let mut blocks: Vec<(Block, [f64; 2], f64)> = measurements
            .iter()
            .filter(|measured| measured.cpu_s.is_finite() && measured.cpu_s > 0.0)
            .map(|&Measurement { block, cpu_s }| {
                let model = self.modelled(block);
                (block, [model.observations_ns, model.cells_ns + model.overhead_ns], cpu_s * 1e9)
            })
            .collect();
        blocks.sort_by_key(|&(block, ..)| block);
        self.scales = fit_scales(blocks.iter().map(|&(_, terms, ns)| (terms, ns)), self.scales);
        let compared = blocks.iter().map(|&(b, terms, ns)| (b, predict(self.scales, terms), ns));
        self.correction = Correction::new(compared, plan);
    }
}

fn predict(scales: [f64; 2], terms: [f64; 2]) -> f64 {
    scales[0] * terms[0] + scales[1] * terms[1]
}

/// The factors of the observations' term and of the cells' term that explain the times of some `steps`.
/// Each round divides every time between the two terms by the previous round's fit. So where the steps
/// cannot tell the terms apart, the ratio stays that of `scales`.
pub fn fit_scales(
    steps: impl Iterator<Item = ([f64; 2], f64)> + Clone,
    mut scales: [f64; 2],
) -> [f64; 2] {
    for _ in 0..FITTING_ROUNDS {
        let [observations, cells] = [0, 1].map(|term| {
            let (mut found, mut expected) = (0.0, 0.0);
            for (terms, time) in steps.clone() {
                found += terms[term] * time / predict(scales, terms);
                expected += terms[term];
            }
            (expected > 0.0).then(|| found / expected)
        });
        let factors = [observations.or(cells), cells].map(|factor| factor.unwrap_or(1.0));
        scales = [0, 1].map(|term| scales[term] * factors[term]);
    }
    scales
}
