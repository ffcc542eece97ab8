//! How finely a plan divides the grid, which depends on the size of each node's share.
//!
//! With large shares, bytes dominate the cost. Every node then runs some cold blocks and some hot
//! blocks, which balances the traffic. With small shares, messages dominate, and two distant
//! regions have twice the neighbours of one. Some nodes then run only cold blocks, up to two shares
//! of state, and the others run only hot blocks and hold the replicas of the cold ones.

use crate::Problem;

/// The halo-to-share ratios between which a share goes from large to small. Above them, a share's
/// halo is larger than its compressed replica.
const SMALL_HALO: [f64; 2] = [0.2, 0.27];
/// The node counts between which small-share plans are phased in. With fewer nodes, each node is a
/// neighbour of most others under any plan.
const MANY_NODES: [f64; 2] = [16.0, 32.0];

/// The limits on a plan's blocks and balance, as fractions of a node's share.
#[derive(Clone, Copy, Debug)]
pub struct Granularity {
    /// From 0 for large shares to 1 for small ones. It is continuous, so one node changes little.
    pub smallness: f64,
    /// The most state that a node runs. The node holds replicas to make up two shares.
    pub max_state: f64,
    /// The largest block. A degraded node's work is divided among its partners in whole blocks.
    pub max_block: f64,
    /// How far above its share a node may be filled. Finer cuts take more blocks, and the more
    /// nodes there are, the more each block costs: every node is sent the whole plan.
    pub tolerance: f64,
}

impl Granularity {
    pub fn of(problem: &Problem<'_>, nodes: usize) -> Granularity {
        let ramp =
            |value: f64, [low, high]: [f64; 2]| ((value - low) / (high - low)).clamp(0.0, 1.0);
        let count = nodes as f64;
        let cells = problem.grid.whole().volume() as f64 / count;
        let smallness = ramp(halo_share(problem, cells), SMALL_HALO) * ramp(count, MANY_NODES);
        let smallness = if problem.memory.is_short { 0.0 } else { smallness };
        let between = |large: f64, small: f64| large + smallness * (small - large);
        Granularity {
            smallness,
            max_state: between(1.0, 2.1),
            max_block: between(0.28, 0.6),
            tolerance: between(
                (0.003 * count.sqrt()).clamp(0.025, 0.08),
                (0.00016 * count).clamp(0.05, 0.16),
            ),
        }
    }

    /// Interpolates by `smallness` between a value for large shares and a value for small ones.
    pub fn between(&self, [large, small]: [f64; 2]) -> f64 {
        large + self.smallness * (small - large)
    }
}

/// The ratio of halo cells to own cells, for `cells` that are as near a cube as the grid allows.
pub fn halo_share(problem: &Problem<'_>, mut cells: f64) -> f64 {
    let mut axes = [0, 1, 2].map(|axis| (problem.grid.shape()[axis], problem.halo[axis]));
    axes.sort_unstable();
    let mut grown = 1.0;
    for ((length, halo), axes_left) in axes.into_iter().zip([3.0, 2.0, 1.0]) {
        let side = libm::pow(cells, 1.0 / axes_left).min(f64::from(length));
        grown *= (side + 2.0 * f64::from(halo)).min(f64::from(length)) / side;
        cells /= side;
    }
    grown - 1.0
}
