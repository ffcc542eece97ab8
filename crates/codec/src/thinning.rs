//! Decides whether tiles are *thinned*: predicted without the middle one of their earlier iterations.
//!
//! The encoder mostly waits for the earlier iterations to come from memory. Where cells change
//! smoothly, the changes before and after the middle iteration get almost equal weights, so their
//! sum predicts equally well. Not reading that iteration saves a quarter of the wait. Each tile
//! records whether it was thinned, so the rule in this file is not part of the format.

/// The first tiles of a block are never thinned. Their sizes are the baseline.
const TRIAL_TILES: usize = 2;
/// Thinning starts only if those tiles took at most this fraction of their raw size.
const SMOOTH_RATIO: f64 = 0.11;
/// Thinning stops for the rest of the block when a tile exceeds the baseline by this factor.
const MAX_LOSS: f64 = 1.12;

#[derive(Default)]
pub struct Thinning {
    tiles: usize,
    /// The largest ratio in the trial.
    full_ratio: f64,
    has_lost: bool,
}

impl Thinning {
    pub fn is_on(&self) -> bool {
        self.tiles >= TRIAL_TILES && self.full_ratio <= SMOOTH_RATIO && !self.has_lost
    }

    /// Records a tile's coded size divided by its raw size.
    pub fn note(&mut self, ratio: f64) {
        match self.tiles < TRIAL_TILES {
            true => self.full_ratio = self.full_ratio.max(ratio),
            false => self.has_lost |= ratio > self.full_ratio * MAX_LOSS,
        }
        self.tiles += 1;
    }
}
