//! Times a specimen's steps on one core, for the blocks of a cycle of the benchmark's stand-in.
//!
//! `cargo run --release -p stratus-kernel --example cycle [-- SPECIMEN [ITERATIONS [calm | storm [SETS]]]]`
//!
//! The specimen must have a reach of 2, and only float32 fields. The state is too large for any
//! cache, as a node's is. Builds that give the same bits print the same digest.
//!
//! With several `SETS`, the rows are divided among them, and each iteration replaces the oldest set.

use std::array::from_fn;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stratus_grid::{Cells, Digest, Grid, Origin, Region, RowFormat};
use stratus_kernel::{Input, Model, Observations};

const SHAPE: [u32; 3] = [100, 360, 560];
const ROWS: usize = 3_000_000;
/// The disc that has four fifths of the rows: its y, x and radius.
const STORM: [f32; 3] = [170.0, 300.0, 35.8];
/// A block is halved until it has at most this many cells and rows.
const MAX_CELLS: usize = 160_000;
const MAX_ROWS: usize = 200_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |n, default: &str| std::env::args().nth(n).unwrap_or_else(|| default.into());
    let path =
        format!("{}/tests/specimens/{}.json", env!("CARGO_MANIFEST_DIR"), argument(1, "storm"));
    let model: Model = serde_json::from_slice(&std::fs::read(path)?)?;
    if let Err(obstacle) = stratus_kernel::load_formulas(&model) {
        println!("It needs the sandbox: {obstacle:?}");
    }
    let (kernel, grid) = (stratus_kernel::load(&model)?, &Grid::new(SHAPE, [false; 3])?);
    let (format, mut blocks) = (RowFormat::new(*grid, &model.observation), Vec::new());
    divide(format, grid.whole(), &rows(&model), &mut blocks);
    let mut random = uniform();
    let mut state = Vec::from_iter(blocks.iter().map(|(region, _)| {
        let values = (0..region.volume() * model.state.0.len()).map(|_| random().to_le_bytes());
        Cells::new(*region, Vec::from_iter(values).into_flattened())
    }));

    let (mut digest, only) = (Digest::default(), argument(3, ""));
    let set_count: usize = argument(4, "1").parse()?;
    let sort = |rows: &[u8], number: usize| {
        let own = rows.chunks(format.row_bytes()).skip(number % set_count).step_by(set_count);
        Observations::sort(format, &[Vec::from_iter(own).concat().into()])
    };
    let mut live = vec![Vec::new(); blocks.len()];
    let mut times = [(); 2].map(|()| vec![Vec::new(); blocks.len()]);
    for iteration in 1..=argument(2, "8").parse()? {
        for (number, &(region, ref rows)) in blocks.iter().enumerate() {
            let kind = usize::from(rows.len() / format.row_bytes() * 16 > region.volume());
            if !["calm", "storm"][kind].contains(&only) {
                continue;
            }
            let sets: &mut Vec<Observations> = &mut live[number];
            if iteration == 1 {
                sets.extend((0..set_count).map(|number| sort(rows, number)));
            } else if set_count > 1 {
                sets.remove(0);
                sets.push(sort(rows, iteration as usize - 2));
            }
            let near = grid.surroundings(&region, model.reach.halo())[0];
            let parts = state.iter().filter(|it| it.region().intersect(&near).is_some());
            let input = Input {
                grid,
                region,
                iteration,
                substep: 0,
                state: &Vec::from_iter(parts.cloned()),
                observations: sets,
                statistics: &[],
            };
            let before = processor_time();
            let outcome = kernel.step(&input, &[])?;
            times[kind][number].push(processor_time() - before);
            digest = digest + Digest::of(grid, &outcome.cells);
            digest = digest + outcome.statistics.iter().map(|&it| Digest(it as u64)).sum();
            state[number] = outcome.cells;
        }
    }
    for (name, times) in ["calm", "storm"].into_iter().zip(&mut times) {
        let mut seconds = |pick: fn(&mut [Duration]) -> Duration| {
            let stepped = times.iter_mut().filter(|times| !times.is_empty());
            50.0 * stepped.map(|times| pick(times)).sum::<Duration>().as_secs_f64()
        };
        let (first, best) = (seconds(|it| it[0]), seconds(|it| *it.select_nth_unstable(0).1));
        let median = seconds(|it| *it.select_nth_unstable(it.len() / 2).1);
        print!("{name} {median:.2} (best {best:.2}, first {first:.2}), ");
    }
    println!("in seconds for 50 iterations; {} blocks, digest {digest}", blocks.len());
    Ok(())
}

fn rows(model: &Model) -> Vec<u8> {
    let (mut rows, mut random, [y, x, radius]) = (Vec::new(), uniform(), STORM);
    for number in 0..ROWS {
        let mut place = SHAPE.map(|cells| random() * (cells - 1) as f32);
        if number % 5 > 0 {
            let (distance, angle) = (radius * random().sqrt(), std::f32::consts::TAU * random());
            place = [place[0], y + distance * angle.sin(), x + distance * angle.cos()];
        }
        let fields = place.into_iter().chain(std::iter::repeat_with(|| 2.0 * random() - 1.0));
        rows.extend(Origin::new(0, number as u32).to_bytes());
        rows.extend(fields.take(model.observation.0.len()).flat_map(f32::to_le_bytes));
    }
    rows
}

/// Appends the blocks of `region`, each with those of `rows` that reach it.
fn divide(format: RowFormat, region: Region, rows: &[u8], out: &mut Vec<(Region, Vec<u8>)>) {
    let near = format.grid().surroundings(&region, [2; 3])[0];
    let nearest = |bytes: [u8; 4]| (f64::from(f32::from_le_bytes(bytes)) + 0.5) as u32;
    let (all, mut rows) = (rows.chunks(format.row_bytes()), Vec::with_capacity(rows.len()));
    all.filter(|row| near.contains(from_fn(|n| nearest(row[Origin::BYTES..].as_chunks().0[n]))))
        .for_each(|row| rows.extend_from_slice(row));
    if region.volume() <= MAX_CELLS && rows.len() <= MAX_ROWS * format.row_bytes() {
        return out.push((region, rows));
    }
    let axis = (0..3).max_by_key(|&axis| region.extent()[axis]).unwrap_or_default();
    let (mut low, mut high) = (region, region);
    low.high[axis] = region.low[axis].midpoint(region.high[axis]);
    high.low[axis] = low.high[axis];
    [low, high].into_iter().for_each(|half| divide(format, half, &rows, out));
}

fn uniform() -> impl FnMut() -> f32 {
    let mut seed = 1_u64;
    move || {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 40) as f32 / (1 << 24) as f32
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
