//! How many observations lie in any box, estimated from samples.

use stratus_grid::{Block, Grid, Region};

use crate::Sample;

/// A block with fewer samples is not divided, because their positions would be mostly noise.
const MIN_SAMPLES_TO_DIVIDE: usize = 8;

/// The grid's block tree, pruned where there are few observations. A leaf has uniform density.
pub struct Density {
    /// The branches in depth-first order: each is followed by its two halves.
    branches: Vec<Branch>,
}

struct Branch {
    region: Region,
    observations: f32,
    /// The index of the first branch that is not within this one.
    end: u32,
}

impl Density {
    /// Resolves the samples into about `leaves` parts of equal weight.
    pub fn new(grid: &Grid, samples: &[Sample], leaves: usize) -> Density {
        let mut before = Vec::with_capacity(samples.len() + 1);
        before.push(0.0);
        samples.iter().for_each(|s| before.push(before[before.len() - 1] + f64::from(s.weight)));
        let mut density = Density { branches: Vec::new() };
        density.grow(grid, Block::ROOT, samples, &before, before[samples.len()] / leaves as f64);
        density
    }

    /// Builds the subtree of `block`. `before` holds the prefix sums of the weights of `samples`.
    fn grow(&mut self, grid: &Grid, block: Block, samples: &[Sample], before: &[f64], leaf: f64) {
        let (index, region) = (self.branches.len(), grid.region(block));
        let observations = before[samples.len()] - before[0];
        self.branches.push(Branch { region, observations: observations as f32, end: 0 });
        if samples.len() >= MIN_SAMPLES_TO_DIVIDE && observations > leaf && region.volume() > 1 {
            let [low, high] = block.halves();
            let cut = samples.partition_point(|sample| sample.key < high.first_key());
            self.grow(grid, low, &samples[..cut], &before[..=cut], leaf);
            self.grow(grid, high, &samples[cut..], &before[cut..], leaf);
        }
        self.branches[index].end = self.branches.len() as u32;
    }

    /// The number of observations whose nearest cell is in `region`. A branch with at most
    /// `negligible` observations is treated as uniform, which avoids descending along a large face.
    pub fn within(&self, region: &Region, negligible: f64) -> f64 {
        let (mut index, mut found) = (0, 0.0);
        while let Some(branch) = self.branches.get(index) {
            index += 1;
            if let Some(both) = branch.region.intersect(region) {
                let observations = f64::from(branch.observations);
                if branch.end as usize != index
                    && observations > negligible
                    && both != branch.region
                {
                    continue;
                }
                found += observations * both.volume() as f64 / branch.region.volume() as f64;
            }
            index = branch.end as usize;
        }
        found
    }
}
