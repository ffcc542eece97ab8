//! How far a simulation may run ahead, and how much history it may hold, so as to fit its nodes.

use crate::Ledger;
use crate::ledger::{Member, Simulation};

pub(super) struct Budget {
    /// Iterations that may be open at once.
    pub window: u64,
    /// How large a block's chain of differences may grow, in raw blocks.
    pub chain_blocks: u8,
    /// Commits that readers may hold at once.
    pub pins: usize,
}

/// A wide window hides the time that a commit takes, which only matters when iterations are short.
const WIDEST_WINDOW: u64 = 6;
const WINDOW_BYTES_PER_NODE: u64 = 256 << 20;
const LONGEST_CHAIN: u64 = 12;
const MOST_PINS: u64 = 256;

impl Budget {
    pub fn of(ledger: &Ledger, sim: &Simulation) -> Budget {
        let total = |of: fn(&Member) -> u64| {
            let alive = ledger.members.iter().filter(|member| member.is_alive());
            alive.fold(0u64, |sum, member| sum.saturating_add(of(member)))
        };
        let states: u64 = ledger.simulations.values().map(|sim| sim.definition.state_bytes()).sum();
        let own = sim.definition.state_bytes();
        // Both are counted in whole states; the disk is shared by size with the other simulations.
        let (memory, disk) = (total(|m| m.memory_bytes) / own, total(|m| m.disk_bytes) / states);
        // Anchors have three copies. Batches and uneven placement take about one anchor more.
        let anchors = sim.lasting().count().max(2) as u64 + 1;
        let spare_pairs = disk.saturating_sub(3 * anchors) / 2;
        // A chain needs room for two whole blocks and its differences, beside the open iterations.
        let useful = (total(|_| WINDOW_BYTES_PER_NODE) / own).clamp(2, WIDEST_WINDOW);
        let window = (memory / 3).min(spare_pairs / 2).clamp(1, useful);
        let chain = (spare_pairs.saturating_sub(window + 2) / 2).min(LONGEST_CHAIN);
        let chain = if memory >= 6 { chain } else { 0 };
        let pins = (spare_pairs.saturating_sub(window + 2 + chain) / 2).clamp(2, MOST_PINS);
        Budget { window, chain_blocks: chain as u8, pins: pins as usize }
    }
}
