//! Blocks as nodes of a binary tree, and the keys that they span.

use std::cmp::Ordering;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// A cell's path from the root of the tree. The highest bit is the first choice of half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u64);

/// A key prefix. Blocks are ordered by their first key, and a block comes before its own halves.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Block(
    /// The path from the root, after a leading one bit that marks its length.
    std::num::NonZeroU64,
);

impl Block {
    /// The whole grid.
    pub const ROOT: Block = Block(std::num::NonZeroU64::MIN);

    /// The block at `depth` that holds `key`.
    pub fn around(key: Key, depth: u32) -> Block {
        Block::at(depth, key.0.unbounded_shr(64 - depth))
    }

    /// The `index`th of the `2^depth` blocks at `depth`, in key order.
    pub fn at(depth: u32, index: u64) -> Block {
        assert!(depth < 64 && index >> depth == 0, "no block {index} at depth {depth}");
        Block((1 << depth | index).try_into().expect("the leading bit is set"))
    }

    /// How many times the grid was halved to make this block.
    pub fn depth(self) -> u32 {
        self.0.ilog2()
    }

    /// Its position among the blocks of its depth.
    pub fn index(self) -> u64 {
        self.0.get() ^ 1 << self.depth()
    }

    /// The two blocks that it splits into. Where an axis is one cell long, one is empty.
    pub fn halves(self) -> [Block; 2] {
        [0, 1].map(|half| Block::at(self.depth() + 1, self.index() << 1 | half))
    }

    /// The block that it is a half of.
    pub fn parent(self) -> Option<Block> {
        (self.0.get() >> 1).try_into().ok().map(Block)
    }

    /// The keys of its cells.
    pub fn keys(self) -> RangeInclusive<Key> {
        let first = self.index().unbounded_shl(64 - self.depth());
        Key(first)..=Key(first | u64::MAX >> self.depth())
    }

    /// Whether `other` is this block or lies within it.
    pub fn encloses(self, other: Block) -> bool {
        other.depth() >= self.depth()
            && other.0.get() >> (other.depth() - self.depth()) == self.0.get()
    }

    /// The part of `sorted` whose keys lie in this block.
    pub fn span<T>(self, sorted: &[T], key: impl Fn(&T) -> Key) -> std::ops::Range<usize> {
        let (first, last) = self.keys().into_inner();
        sorted.partition_point(|item| key(item) < first)
            ..sorted.partition_point(|item| key(item) <= last)
    }

    /// Its first key.
    #[inline]
    pub fn first_key(self) -> Key {
        Key(self.0.get() << self.0.leading_zeros() << 1)
    }
}

impl Ord for Block {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.first_key(), self.0).cmp(&(other.first_key(), other.0))
    }
}

impl PartialOrd for Block {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block {}/{}", self.depth(), self.index())
    }
}
