//! How finely a plan divides things, which depends on how large a node's share is.
//!
//! A large share costs by the byte, so every node should run a slice of the calm and a slice of
//! the storm: then no link carries more than its part. A small share costs by the message, and two
//! distant slices have twice the neighbours of one. So there, some nodes run only the calm, up to
//! two shares of it, and the others run only the storm and hold the calm's copies.

use crate::Problem;

/// A share is small once its halo is this part of it, and so outweighs its coded copy.
const SMALL_HALO: [f64; 2] = [0.2, 0.27];
/// Among fewer nodes, each is a neighbour of most of the others under any plan.
const MANY_NODES: [f64; 2] = [16.0, 32.0];

/// Amounts are parts of a node's share.
#[derive(Clone, Copy, Debug)]
pub struct Granularity {
    /// From 0 for large shares to 1 for small ones, with no step for one more node to cross.
    pub smallness: f64,
    /// The most state that a node runs. What it lacks of two shares, it holds as copies.
    pub most_state: f64,
    /// The largest block. A late node's work divides among its partners by blocks.
    pub most_block: f64,
    /// How far above its share a node may be filled. Finer cuts take more blocks, and the more
    /// nodes there are, the more each block costs: every node is sent the whole plan.
    pub tolerance: f64,
}

impl Granularity {
    pub fn of(problem: &Problem<'_>, nodes: usize) -> Granularity {
        let ramp =
            |value: f64, [low, high]: [f64; 2]| ((value - low) / (high - low)).clamp(0.0, 1.0);
        let count = nodes as f64;
        let smallness = ramp(halo_share(problem, count), SMALL_HALO) * ramp(count, MANY_NODES);
        let between = |large: f64, small: f64| large + smallness * (small - large);
        Granularity {
            smallness,
            most_state: between(1.0, 2.1),
            most_block: between(0.28, 0.6),
            tolerance: between(
                (0.003 * count.sqrt()).clamp(0.025, 0.08),
                (0.00016 * count).clamp(0.05, 0.16),
            ),
        }
    }

    /// The first figure for large shares, and the second for small ones.
    pub fn between(&self, [large, small]: [f64; 2]) -> f64 {
        large + self.smallness * (small - large)
    }
}

/// The halo of a share that is as nearly a cube as the grid allows, over its cells.
fn halo_share(problem: &Problem<'_>, nodes: f64) -> f64 {
    let mut axes = [0, 1, 2].map(|axis| (problem.grid.shape()[axis], problem.halo[axis]));
    axes.sort_unstable();
    let (mut cells, mut grown) = (problem.grid.whole().volume() as f64 / nodes, 1.0);
    for ((length, halo), axes_left) in axes.into_iter().zip([3.0, 2.0, 1.0]) {
        let side = libm::pow(cells, 1.0 / axes_left).min(f64::from(length));
        grown *= (side + 2.0 * f64::from(halo)).min(f64::from(length)) / side;
        cells /= side;
    }
    grown - 1.0
}
