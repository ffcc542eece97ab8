//! The cells that share a predictor, and are worked on together while they are in the cache.

use std::ops::Range;

/// The most cells in a tile.
pub const TILE_CELLS: usize = 512;

/// The bytes of the tile that starts at `start`, in a block of `block_bytes`.
pub fn tile_at(start: usize, cell_bytes: usize, block_bytes: usize) -> Range<usize> {
    start..block_bytes.min(start + TILE_CELLS * cell_bytes)
}
