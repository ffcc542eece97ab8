//! A grid's shape, and the binary tree that the shape determines.

use std::array::from_fn;

use serde::{Deserialize, Serialize};

use crate::{Block, Cell, Key, Region};

/// Kernels index cells with 32-bit signed integers, with room for a halo.
const MAX_AXIS: u32 = 1 << 30;
const MAX_CELLS: u128 = 1 << 44;

/// A shape that no grid can have.
#[derive(Debug, thiserror::Error)]
#[error("a grid cannot have the shape {0:?}: each axis needs 1 to 2^30 cells, and 2^44 in all")]
pub struct ShapeError([u32; 3]);

/// A box of cells, each of whose axes may wrap round.
///
/// Each level of the tree halves the axis that is longest at that level. An axis of `n` cells
/// that has been halved `h` times is cut at `floor(i * n / 2^h)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Shape", into = "Shape")]
pub struct Grid {
    shape: [u32; 3],
    periodic: [bool; 3],
    /// For each axis, a mask of the key bits that choose a half along that axis.
    turns: [u64; 3],
}

#[derive(Serialize, Deserialize)]
struct Shape {
    shape: [u32; 3],
    periodic: [bool; 3],
}

impl Grid {
    /// A grid of `shape` cells along z, y and x.
    pub fn new(shape: [u32; 3], periodic: [bool; 3]) -> Result<Grid, ShapeError> {
        let cells: u128 = shape.iter().map(|&length| u128::from(length)).product();
        if cells == 0 || cells > MAX_CELLS || shape.iter().any(|&length| length > MAX_AXIS) {
            return Err(ShapeError(shape));
        }
        let (mut left, mut turns, mut bit) = (shape, [0; 3], 1 << 63);
        // Ties go to the first axis, which leaves runs along x as long as they can be.
        while let Some(axis) = (0..3).rev().filter(|&a| left[a] > 1).max_by_key(|&a| left[a]) {
            left[axis] = left[axis].div_ceil(2);
            turns[axis] |= bit;
            bit >>= 1;
        }
        Ok(Grid { shape, periodic, turns })
    }

    /// The number of cells along each axis.
    #[inline]
    pub fn shape(&self) -> [u32; 3] {
        self.shape
    }

    /// Which axes wrap round.
    #[inline]
    pub fn periodic(&self) -> [bool; 3] {
        self.periodic
    }

    /// Every cell.
    pub fn whole(&self) -> Region {
        Region { low: [0; 3], high: self.shape }
    }

    /// The depth at which a block is at most one cell.
    pub fn depth(&self) -> u32 {
        self.turns.iter().map(|bits| bits.count_ones()).sum()
    }

    /// A cell's key.
    pub fn key(&self, cell: Cell) -> Key {
        Key((0..3).map(|axis| self.key_bits(axis, cell[axis])).sum())
    }

    /// The bits that an index along one axis contributes to a key. A sort can put them in a table.
    pub fn key_bits(&self, axis: usize, index: u32) -> u64 {
        let mut turns = self.turns[axis];
        let scaled = (u64::from(index) + 1) << turns.count_ones();
        let (mut slot, mut bits) = ((scaled - 1) / u64::from(self.shape[axis]), 0);
        while turns != 0 {
            bits |= (slot & 1) << turns.trailing_zeros();
            (slot, turns) = (slot >> 1, turns & (turns - 1));
        }
        bits
    }

    /// A block's cells.
    pub fn region(&self, block: Block) -> Region {
        let (key, decided) = (block.first_key().0, !(u64::MAX >> block.depth()));
        let ends: [[u32; 2]; 3] = from_fn(|axis| {
            let (mut turns, mut slot, mut halvings) = (self.turns[axis] & decided, 0, 0);
            while turns != 0 {
                slot |= (key >> turns.trailing_zeros() & 1) << halvings;
                (halvings, turns) = (halvings + 1, turns & (turns - 1));
            }
            [slot, slot + 1].map(|cut| ((cut * u64::from(self.shape[axis])) >> halvings) as u32)
        });
        Region { low: ends.map(|[low, _]| low), high: ends.map(|[_, high]| high) }
    }

    /// The largest blocks of one depth that have at most `most_cells` each, in key order.
    pub fn tiles(&self, most_cells: usize) -> Vec<Block> {
        let last = |depth| Block::around(Key(u64::MAX), depth);
        let depth = (0..self.depth())
            .find(|&depth| self.region(last(depth)).volume() <= most_cells)
            .unwrap_or(self.depth());
        (0..1 << depth)
            .map(|index| Block::at(depth, index))
            .filter(|&block| !self.region(block).is_empty())
            .collect()
    }

    /// Whether `blocks` are in key order, none is empty, and every cell is in exactly one.
    pub fn is_tiled_by(&self, blocks: impl IntoIterator<Item = Block>) -> bool {
        let (mut last_key, mut cells) = (None, 0);
        for block in blocks {
            let volume = self.region(block).volume();
            // Below the grid's depth, both halves of a block have the same cell.
            if volume == 0 || block.depth() > self.depth() || last_key >= Some(block.first_key()) {
                return false;
            }
            (last_key, cells) = (Some(*block.keys().end()), cells + volume);
        }
        cells == self.whole().volume()
    }

    /// The items of `layout` that overlap `region`, each with the overlap. The layout's blocks must
    /// be disjoint and in key order. The time is proportional to the size of the result.
    pub fn overlaps<T>(
        &self,
        layout: &[T],
        block_of: impl Fn(&T) -> Block,
        region: &Region,
    ) -> Vec<(usize, Region)> {
        let (mut found, mut pending) = (Vec::new(), vec![(Block::ROOT, 0..layout.len())]);
        while let Some((block, span)) = pending.pop() {
            let Some(both) = self.region(block).intersect(region) else { continue };
            match &layout[span.clone()] {
                [] => {}
                [first, ..] if block_of(first) == block => found.push((span.start, both)),
                within => {
                    let [low, high] = block.halves();
                    let before = |item: &T| block_of(item).first_key() < high.first_key();
                    let cut = span.start + within.partition_point(before);
                    pending.extend([(high, cut..span.end), (low, span.start..cut)]);
                }
            }
        }
        found
    }
}

impl TryFrom<Shape> for Grid {
    type Error = ShapeError;

    fn try_from(Shape { shape, periodic }: Shape) -> Result<Grid, ShapeError> {
        Grid::new(shape, periodic)
    }
}

impl From<Grid> for Shape {
    fn from(Grid { shape, periodic, .. }: Grid) -> Shape {
        Shape { shape, periodic }
    }
}
