//! Times what a node does to go from one state to the next record: the storm model's step, the digest
//! and the coding. Every thread has its own grids, whose states are like the benchmark's.
//!
//!     cargo run --release -p stratus-codec --example steps -- [NAME=VALUE]...
//!
//! [`SETTINGS`] has the names. The defaults are calm blocks of the full job, and
//! `z=50 y=56 x=44 rows=5.8` are the storm's. Builds that give the same bits print the same digest.

use std::collections::BTreeMap;
use std::error::Error;
use std::f32::consts::TAU;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use stratus_codec::{Coding, Encoder};
use stratus_grid::{Cells, Digest, Grid, Origin, Region, RowFormat};
use stratus_kernel::{Input, Kernel, Model, NewCells, Observations};

/// The node's allocator, which aligns large buffers. `_RJEM_MALLOC_CONF=thp:always` gives it huge pages.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SETTINGS: [(&str, f32); 13] = [
    // A block's shape, and the blocks along y and x in a grid.
    ("z", 100.0),
    ("y", 112.0),
    ("x", 88.0),
    ("side", 2.0),
    ("grids", 1.0),
    ("threads", 1.0),
    // For each cell.
    ("rows", 0.03),
    ("states", 3.0),
    ("quick", 1.0),
    // The age of a shallow record's oldest state.
    ("oldest", 0.0),
    // A runner that is ahead of the commits keeps this many states, and so overwrites none of fewer.
    ("kept", 0.0),
    ("iterations", 16.0),
    // These are reported apart, since they have large records and take fresh pages.
    ("first", 5.0),
];

type Settings = BTreeMap<&'static str, f32>;

struct Block {
    rows: Observations,
    /// Newest first.
    states: Vec<Cells>,
}

/// Sums over some steps.
#[derive(Clone, Copy, Default)]
struct Cost {
    all: Duration,
    coding: Duration,
    digesting: Duration,
    cells: usize,
    bytes: usize,
    digest: Digest,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut settings = Settings::from(SETTINGS);
    for argument in std::env::args().skip(1) {
        let (name, value) = argument.split_once('=').ok_or("an argument is NAME=VALUE")?;
        *settings.get_mut(name).ok_or("there is no such setting")? = value.parse()?;
    }
    let model: Model =
        serde_json::from_str(include_str!("../../kernel/tests/specimens/storm.json"))?;
    let (kernel, threads) = (stratus_kernel::load(&model)?, settings["threads"] as usize);
    let together = Barrier::new(threads);
    let costs = std::thread::scope(|scope| {
        let start = |_| scope.spawn(|| run(&settings, &model, &*kernel, &together));
        let threads = Vec::from_iter((0..threads).map(start));
        Vec::from_iter(threads.into_iter().filter_map(|it| it.join().ok()))
    });
    for (name, part) in [("first", 0), ("later", 1)] {
        let cells: usize = costs.iter().map(|it| it[part].cells).sum();
        let mean =
            |of: fn(&Cost) -> f64| costs.iter().map(|it| of(&it[part])).sum::<f64>() / cells as f64;
        print!(
            "{name}: {:.2} ns a cell ({:.2} coding, {:.2} digest), {:.3} bytes; ",
            mean(|it| it.all.as_nanos() as f64),
            mean(|it| it.coding.as_nanos() as f64),
            mean(|it| it.digesting.as_nanos() as f64),
            mean(|it| it.bytes as f64),
        );
    }
    println!("digest {}", costs[0][1].digest);
    Ok(())
}

/// The costs of the first iterations, and of the later ones.
fn run(settings: &Settings, model: &Model, kernel: &dyn Kernel, together: &Barrier) -> [Cost; 2] {
    let [z, y, x, side] = ["z", "y", "x", "side"].map(|name| settings[name] as u32);
    let grid = &Grid::new([z, side * y, side * x], [false; 3]).expect("the shape is valid");
    let rows = rows(grid, (grid.whole().volume() as f32 * settings["rows"]) as u32);
    let block = |number: u32| {
        let low = [0, number / side * y, number % side * x];
        Block::new(grid, model, Region { low, high: [z, low[1] + y, low[2] + x] }, &rows)
    };
    let blocks = |_| Vec::from_iter((0..side * side).map(block));
    let mut grids = Vec::from_iter((0..settings["grids"] as usize).map(blocks));
    let (depth, mut costs) = (settings["states"] as usize, [Cost::default(); 2]);
    let coding = Coding { is_quick: settings["quick"] > 0.0, is_shallow: depth <= 3 };
    let depth = depth.max(settings["oldest"] as usize);
    let kept = depth.max(settings["kept"] as usize);
    together.wait();
    for iteration in 1..=settings["iterations"] as u64 {
        let cost = &mut costs[usize::from(iteration > settings["first"] as u64)];
        for blocks in &mut grids {
            let state = &Vec::from_iter(blocks.iter().map(|it| it.states[0].clone()));
            for Block { rows, states } in blocks {
                let (region, observations) = (states[0].region(), std::slice::from_ref(rows));
                let (substep, statistics) = (0, &[]);
                let input =
                    Input { grid, region, iteration, substep, state, observations, statistics };
                let past = Vec::from_iter(states.iter().take(depth).cloned());
                states.truncate(kept - 1);
                let encoder = Encoder::new(coding, region, &model.state, past);
                states.insert(0, step(kernel, &input, encoder, cost));
            }
        }
    }
    costs
}

fn step(kernel: &dyn Kernel, input: &Input, mut encoder: Encoder, cost: &mut Cost) -> Cells {
    let (start, least, mut done) = (Instant::now(), encoder.tile_bytes(), 0);
    let cold = encoder.cold_addresses();
    let sink = &mut |cells: &[u8]| {
        let before = Instant::now();
        let (taken, coded) = (encoder.advance(cells), Instant::now());
        let digest = Digest::of_run(input.grid, &input.region, 16, done, &cells[..taken]);
        (cost.digest, done) = (cost.digest + digest, done + taken);
        cost.coding += coded - before;
        cost.digesting += coded.elapsed();
        taken
    };
    let cells = &mut NewCells::for_sink(least, sink).reading(cold);
    kernel.step_into(input, &[], cells).expect("the model is sound");
    let (cells, record) = encoder.finish();
    cost.all += start.elapsed();
    cost.cells += input.region.volume();
    cost.bytes += record.len();
    cells
}

impl Block {
    fn new(grid: &Grid, model: &Model, region: Region, rows: &[[f32; 8]]) -> Block {
        let (near, mut own) = (grid.surroundings(&region, model.reach.emit)[0], Vec::new());
        for (number, row) in (0..).zip(rows) {
            if near.contains([0, 1, 2].map(|axis| (f64::from(row[axis]) + 0.5) as u32)) {
                own.extend(Origin::new(0, number).to_bytes());
                own.extend(row.iter().flat_map(|value| value.to_le_bytes()));
            }
        }
        let cells = region.rows().flat_map(|[z, y, _]| {
            (region.low[2]..region.high[2]).map(move |x| [z, y, x].map(|index| index as f32))
        });
        let values = cells.flat_map(|place| flow(grid, place).map(f32::to_le_bytes));
        Block {
            rows: Observations::sort(RowFormat::new(*grid, &model.observation), &[own.into()]),
            states: vec![Cells::new(region, Vec::from_iter(values).into_flattened())],
        }
    }
}

/// A sheared flow, and its echo.
fn flow(grid: &Grid, [z, y, x]: [f32; 3]) -> [f32; 4] {
    let wave = |turns: f32| {
        let part = turns.fract() - 0.5;
        8.0 * part * (2.0 * part.abs() - 1.0)
    };
    let [sy, cy, sx, cx] = [y / 173.0, y / 251.0 + 0.3, x / 229.0 + 0.6, x / 311.0 + 0.1].map(wave);
    let height = z / grid.shape()[0] as f32;
    let sz = wave(0.6 * height + 0.2);
    [
        (4.0 + 18.0 * height) + (3.0 + sz) * (sy * cx + 0.4 * cy),
        (3.0 - 7.0 * height * height) + (3.0 - sz) * (cy * sx + 0.4 * cx),
        (0.05 + height * (1.0 - height)) * (sy * sx + 0.5 * cy * cx),
        (6.0 - 5.0 * height) + (2.5 + sz) * (cy * cx + 0.5 * sy * sx),
    ]
}

/// Noisy observations of that flow, from distant radars.
fn rows(grid: &Grid, count: u32) -> Vec<[f32; 8]> {
    let mut seed = 1_u64;
    let mut uniform = move || {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 40) as f32 / (1 << 24) as f32
    };
    let row = |_| {
        let place @ [z, y, x] = grid.shape().map(|cells| uniform() * (cells - 1) as f32);
        let ([u, v, w, dbz], ez, (ey, ex)) =
            (flow(grid, place), (z + 1.0) / 2500.0, (TAU * uniform()).sin_cos());
        let [wind, echo] = [2.0, 4.0].map(|it| it * (uniform() + uniform() + uniform() - 1.5));
        [z, y, x, ez, ey, ex, ex * u + ey * v + ez * w + wind, dbz + echo]
    };
    (0..count).map(row).collect()
}
