//! Observations in many shapes, and problems made from them.

use std::f64::consts::{PI, TAU};

use stratus_grid::{Cell, Grid};
use stratus_planner::{Capacity, MachineId, NodeId, Problem, Sample};

/// Where four fifths of the observations lie. The rest are spread evenly.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// A disc over 2% of the area, which has moved this many half radii.
    Storm(u32),
    ManyStorms,
    Line,
    Sheet,
    Point,
    Gradient,
    Half,
    Even,
    Nothing,
}

/// SplitMix64.
pub struct Random(pub u64);

impl Random {
    pub fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((z ^ z >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }
}

/// One cycle's observations. Each of `cells` stands for `weight` of them.
pub struct Weather {
    pub grid: Grid,
    pub cells: Vec<Cell>,
    pub weight: f64,
    pub samples: Vec<Sample>,
}

impl Weather {
    pub fn stand_in(shape: Shape, seed: u64) -> Weather {
        Weather::new([100, 360, 560], 3e6, shape, seed)
    }

    /// 5.04e6 cells and 750,000 observations for each node.
    pub fn real_load(nodes: usize, shape: Shape, seed: u64) -> Weather {
        let side = |full: f64| (full * (nodes as f64 / 400.0).sqrt()) as u32;
        Weather::new([100, side(3600.0), side(5600.0)], 750e3 * nodes as f64, shape, seed)
    }

    /// Samples are taken as a cluster takes them: at even steps through each sorted parcel.
    pub fn new(lengths: [u32; 3], observations: f64, shape: Shape, seed: u64) -> Weather {
        const PARCELS: usize = 12;
        const STEP: usize = 8;
        let grid = Grid::new(lengths, [false; 3]).expect("a valid shape");
        let count = if shape == Shape::Nothing { 0 } else { observations.min(1.5e6) as usize };
        let mut placing = Random(seed);
        let centres: Vec<[f64; 2]> = (0..20).map(|_| [placing.unit(), placing.unit()]).collect();
        let mut random =
            Random(seed << 32 | if let Shape::Storm(n) = shape { n.into() } else { 0 });
        let cells: Vec<Cell> =
            (0..count).map(|_| draw(lengths, shape, &centres, &mut random)).collect();
        let weight = observations / count.max(1) as f64;
        let mut samples = Vec::new();
        for parcel in cells.chunks(count.div_ceil(PARCELS).max(1)) {
            let mut keys: Vec<_> = parcel.iter().map(|&cell| grid.key(cell)).collect();
            keys.sort_unstable();
            let sample = |run: &[_]| Sample {
                key: run[run.len() / 2],
                weight: (weight * run.len() as f64) as f32,
            };
            samples.extend(keys.chunks(STEP).map(sample));
        }
        samples.sort_by_key(|sample| sample.key);
        Weather { grid, cells, weight, samples }
    }

    /// The storm model's problem, with no previous plan.
    pub fn problem<'a>(&'a self, nodes: &'a [Capacity]) -> Problem<'a> {
        Problem {
            grid: self.grid,
            cell_bytes: 16,
            reach: [2; 3],
            halo: [3; 3],
            overlap: [0; 3],
            divisible: true,
            ordered: false,
            seed: 0,
            nodes,
            samples: &self.samples,
            measurements: &[],
            previous: None,
            min_gain: 1.0,
            is_tiny: false,
            memory: Default::default(),
            resources: Default::default(),
        }
    }
}

fn draw(lengths: [u32; 3], shape: Shape, centres: &[[f64; 2]], random: &mut Random) -> Cell {
    let [z, y, x, choice] = [(); 4].map(|()| random.unit());
    let aspect = f64::from(lengths[2]) / f64::from(lengths[1]);
    let disc = |centre: [f64; 2], area: f64, steps: u32| {
        let radius = [(area * aspect / PI).sqrt(), (area / aspect / PI).sqrt()];
        let (heading, within) = ([0.6, 0.8], [(TAU * x).sin(), (TAU * x).cos()]);
        let [y, x] = [0, 1].map(|axis| {
            // The storm bounces off the edges.
            let span = 1.0 - 2.0 * radius[axis];
            let path = centre[axis] + f64::from(steps) * heading[axis] * radius[axis] / 2.0 / span;
            let middle = radius[axis] + span * (1.0 - (path % 2.0 - 1.0).abs());
            middle + radius[axis] * y.sqrt() * within[axis]
        });
        [z, y, x]
    };
    let place = match shape {
        _ if choice >= 0.8 => [z, y, x],
        Shape::Storm(steps) => disc(centres[0], 0.02, steps),
        Shape::ManyStorms => disc(centres[(choice * 25.0) as usize], 0.001, 0),
        Shape::Line => [z, 0.1 + 0.8 * x, x],
        Shape::Sheet => [0.03, y, x],
        Shape::Point => [0.3, centres[0][0], centres[0][1]],
        Shape::Gradient => [z, y, x.sqrt()],
        Shape::Half => [z, 0.45 * y, x],
        Shape::Even | Shape::Nothing => [z, y, x],
    };
    [0, 1, 2].map(|axis| (place[axis] * f64::from(lengths[axis] - 1) + 0.5) as u32)
}

/// Nodes of equal speed, each on a machine of its own.
pub fn nodes(count: usize) -> Vec<Capacity> {
    let node = |n| Capacity::new(NodeId(n), MachineId(n));
    (0..count as u32).map(node).collect()
}
