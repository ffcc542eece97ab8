//! The main job's geometry: a real grid whose cells have no fields, and a sample of its observations.

use std::f64::consts::{PI, TAU};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use stratus_grid::{Cells, Dtype, Field, Grid, Region, Schema, Work};
use stratus_kernel::{
    Failure, Fold, Input, Kernel, Made, Model, Observations, Outcome, Reach, Totals,
    TransitionField,
};
use stratus_protocol::Loader;
use stratus_protocol::ledger::{Definition, Scale};

/// In a cycle.
pub const ITERATIONS: u64 = 50;
pub(super) const CELL_BYTES: usize = 16;
pub(super) const TOTAL_BYTES: f64 = 40.0;
pub(super) const HALO_CELLS: u32 = 3;

const COLUMNS: [&str; 8] = ["z", "y", "x", "ez", "ey", "ex", "vr", "dbz"];
const FULL_SHAPE: [u32; 3] = [100, 3600, 5600];
const FULL_MACHINES: usize = 400;
const BATCHES_PER_MACHINE: usize = 3;
const BATCH_OBSERVATIONS: u32 = 250_000;
/// Enough for a node's load to be known to a few percent.
const BATCH_ROWS: u32 = 500;
pub(super) const OBSERVATIONS_PER_ROW: u32 = BATCH_OBSERVATIONS / BATCH_ROWS;
const STORM_AREA: f64 = 0.02;
const STORM_SHARE: f64 = 0.8;
const WINDOW_SIDE: u32 = 64;

#[derive(Clone)]
pub(super) struct Storm {
    pub grid: Grid,
    pub batches: usize,
    radius: f64,
    centre: [f64; 2],
    step: [f64; 2],
}

impl Storm {
    /// The job that gives real load to this many machines. Full size is for 400.
    pub fn new(machines: usize, rng: &mut Rng) -> Storm {
        let shrink = (machines as f64 / FULL_MACHINES as f64).sqrt();
        let [ny, nx] = [1, 2].map(|axis| (f64::from(FULL_SHAPE[axis]) * shrink).round());
        let shape = [FULL_SHAPE[0], ny as u32, nx as u32];
        let (radius, heading) = ((STORM_AREA * ny * nx / PI).sqrt(), rng.f64() * TAU);
        Storm {
            grid: Grid::new(shape, [false; 3]).expect("there is at least one machine"),
            batches: machines * BATCHES_PER_MACHINE,
            radius,
            centre: [ny, nx].map(|length| radius + rng.f64() * (length - 1.0 - 2.0 * radius)),
            step: [heading.sin(), heading.cos()].map(|part| part * radius / 2.0),
        }
    }

    /// Moves the disc by half its radius. It turns back at the grid's edges.
    pub fn drift(&mut self) {
        for axis in 0..2 {
            let room = self.radius..f64::from(self.grid.shape()[axis + 1] - 1) - self.radius;
            if !room.contains(&(self.centre[axis] + self.step[axis])) {
                self.step[axis] *= -1.0;
            }
            self.centre[axis] += self.step[axis];
        }
    }

    pub fn batch(&self, rng: &mut Rng) -> Bytes {
        let mut rows = Vec::new();
        for _ in 0..BATCH_ROWS {
            let mut row = [0.0; COLUMNS.len()];
            (0..3).for_each(|axis| row[axis] = rng.f64() * f64::from(self.grid.shape()[axis] - 1));
            if rng.f64() < STORM_SHARE {
                let (distance, angle) = (self.radius * rng.f64().sqrt(), rng.f64() * TAU);
                row[1] = self.centre[0] + distance * angle.sin();
                row[2] = self.centre[1] + distance * angle.cos();
            }
            rows.extend(row.into_iter().flat_map(|value| (value as f32).to_le_bytes()));
        }
        rows.into()
    }

    /// What a forecaster looks at. A quarter of the levels have the size of one field of four.
    pub fn window(&self, rng: &mut Rng) -> Region {
        let [levels, ny, nx] = self.grid.shape();
        let [y, x] = [ny, nx].map(|length| rng.u32(..=length - WINDOW_SIDE));
        Region { low: [0, y, x], high: [levels / 4, y + WINDOW_SIDE, x + WINDOW_SIDE] }
    }

    pub fn definition(&self) -> Definition {
        let column = |name: &str| Field { name: name.into(), dtype: Dtype::F4 };
        let model = Model {
            state: Schema(Vec::new()),
            observation: Schema(COLUMNS.map(column).into()),
            transition: vec![TransitionField { name: "weight".into(), fold: Fold::Sum(1.0) }],
            reach: Reach { emit: [2; 3], read: [HALO_CELLS - 2; 3], neighbours: [0; 3] },
            lifetime: Some(ITERATIONS),
            ordered: false,
            statistics: Vec::new(),
            module: Bytes::from_static(b"storm"),
            source: Default::default(),
        };
        let scale =
            Scale { omitted_cell_bytes: CELL_BYTES, observations_per_row: OBSERVATIONS_PER_ROW };
        let any = stratus_simulator::model::random_definition(&mut Rng::with_seed(0));
        Definition { grid: self.grid, model, scale, retention: 2 * ITERATIONS, priority: 1, ..any }
    }
}

/// Counts the work of a step, and does none of it.
struct Counting;

pub(super) fn loader() -> Loader {
    Arc::new(|_| Ok(Arc::new(Counting)))
}

impl Kernel for Counting {
    fn step_in_parts(
        &self,
        input: &Input<'_>,
        _: &[Totals],
        made: Made<'_>,
    ) -> Result<Outcome, Failure> {
        self.totals(input)?;
        Work::SteppedCell.add(input.region.volume());
        made(input.region, &[]);
        Ok(Outcome { cells: Cells::new(input.region, Bytes::new()), statistics: Vec::new() })
    }

    fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        Work::TriggeredRow.add(input.observations.iter().map(Observations::count).sum());
        Ok(Totals(Bytes::new()))
    }
}
