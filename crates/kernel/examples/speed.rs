//! Times a specimen's step on one core, for blocks of several sizes and densities.
//!
//! `cargo run --release -p stratus-kernel --example speed [-- storm_in_a_loop | bell | barnes]`
//!
//! The specimen must have a reach of 2, and only float32 fields.
//! A transition's time is the whole step's, over 125 for each observation that lies in the block.
//! So it includes aggregating, and the observations that are gathered from round about.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use stratus_grid::{Cells, Grid, Origin, Region, RowFormat};
use stratus_kernel::{Input, Kernel, Model, Observations};

/// Observations to a cell in the main job.
const IN_THE_STORM: f64 = 6.0;
const IN_THE_CALM: f64 = 0.03;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let name = std::env::args().nth(1).unwrap_or_else(|| "storm".into());
    let path = format!("{}/tests/specimens/{name}.json", env!("CARGO_MANIFEST_DIR"));
    let model: Model = serde_json::from_slice(&std::fs::read(path)?)?;
    let started = Instant::now();
    let kernel = stratus_kernel::load(&model)?;
    println!("loaded in {:.1?}", started.elapsed());
    println!("block          observations a cell   ms a step   ns a cell   ns a transition");
    for (extent, rim, density) in [
        ([6; 3], 8, IN_THE_STORM),
        ([16; 3], 8, IN_THE_STORM),
        ([46; 3], 8, IN_THE_STORM),
        ([46; 3], 0, IN_THE_STORM),
        ([50, 90, 70], 8, IN_THE_CALM),
        ([50, 90, 70], 8, 0.0),
    ] {
        let grid = Grid::new(extent.map(|cells| cells + 2 * rim), [false; 3])?;
        let region = Region { low: [rim; 3], high: extent.map(|cells| cells + rim) };
        let ns = fastest_step_ns(&model, &*kernel, &grid, region, density)?;
        let cell_ns = ns / region.volume() as f64;
        let label = if rim == 0 { "whole grid".into() } else { format!("{extent:?}") };
        let (ms, transition_ns) = (ns / 1e6, cell_ns / density / 125.0);
        println!("{label:14} {density:19} {ms:11.3} {cell_ns:11.2} {transition_ns:17.3}");
    }
    let cell_ns = cold_cell_ns(&model, &*kernel)?;
    println!("from memory    {IN_THE_CALM:19} {:11.3} {cell_ns:11.2}", cell_ns * 0.315);
    Ok(())
}

/// Steps all 64 blocks of a calm grid, which is too large for any cache, as a node would.
fn cold_cell_ns(model: &Model, kernel: &dyn Kernel) -> Result<f64, Box<dyn std::error::Error>> {
    let (grid, mut random) = (&Grid::new([100, 360, 560], [false; 3])?, uniform());
    let (mut state, mut observations) = (Vec::new(), Vec::new());
    for block in 0..64 {
        let low = [block / 32 * 50, block / 8 % 4 * 90, block % 8 * 70];
        let region = Region { low, high: [low[0] + 50, low[1] + 90, low[2] + 70] };
        state.push(Cells::new(region, vec![0x40; region.volume() * model.state.bytes()]));
        let count = (IN_THE_CALM * grid.whole().volume() as f64) as usize;
        let near = grid.surroundings(&region, [2; 3])[0];
        observations.push([scatter(model, grid, near, count, &mut random)]);
    }
    let mut fastest = f64::INFINITY;
    for iteration in 1..8 {
        let before = processor_time();
        let steps = state.iter().zip(&observations).map(|(old, observations)| {
            let input = Input {
                grid,
                region: old.region(),
                iteration,
                substep: 0,
                state: &state,
                observations,
                statistics: &[],
            };
            Ok(kernel.step(&input, &[])?.cells)
        });
        state = steps.collect::<Result<_, stratus_kernel::Failure>>()?;
        fastest = fastest.min((processor_time() - before).as_nanos() as f64);
    }
    Ok(fastest / grid.whole().volume() as f64)
}

fn uniform() -> impl FnMut() -> f32 {
    let mut seed = 1_u64;
    move || {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 40) as f32 / (1 << 24) as f32
    }
}

fn fastest_step_ns(
    model: &Model,
    kernel: &dyn Kernel,
    grid: &Grid,
    region: Region,
    density: f64,
) -> Result<f64, stratus_kernel::Failure> {
    let mut random = uniform();
    let values = (0..model.state.0.len() * grid.whole().volume())
        .flat_map(|_| (20.0 * random()).to_le_bytes());
    let state = &[Cells::new(grid.whole(), Vec::from_iter(values))];
    let near = grid.surroundings(&region, [2; 3])[0];
    let count = (density * grid.whole().volume() as f64) as usize;
    let observations = &[scatter(model, grid, near, count, &mut random)];

    let (input, started) = (
        Input { grid, region, iteration: 1, substep: 0, state, observations, statistics: &[] },
        Instant::now(),
    );
    let mut fastest = f64::INFINITY;
    while started.elapsed().as_secs() < 1 {
        let before = processor_time();
        kernel.step(&input, &[])?;
        fastest = fastest.min((processor_time() - before).as_nanos() as f64);
    }
    Ok(fastest)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Those of `count` uniform observations that lie in `near`.
fn scatter(
    model: &Model,
    grid: &Grid,
    near: Region,
    count: usize,
    random: &mut impl FnMut() -> f32,
) -> Observations {
    let mut rows = Vec::new();
    for _ in 0..count {
        let place = grid.shape().map(|cells| random() * (cells - 1) as f32);
        let cell = place.map(|along| (f64::from(along) + 0.5) as u32);
        let fields = place.into_iter().chain([0.1, 0.6, 0.8, 20.0 * random(), 50.0 * random()]);
        let fields = fields.take(model.observation.0.len());
        let row = Origin::new(0, 0).to_bytes().into_iter().chain(fields.flat_map(f32::to_le_bytes));
        if near.contains(cell) {
            rows.extend(row);
        }
    }
    Observations::sort(RowFormat::new(*grid, &model.observation), &[rows.into()])
}
