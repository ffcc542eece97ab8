//! Boxes of cells.

use std::array::from_fn;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A cell's indices along z, y and x.
pub type Cell = [u32; 3];

/// A distance in cells along z, y and x.
pub type Margin = [u32; 3];

/// The cells from `low` up to, but not including, `high`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Region {
    /// The first cell.
    pub low: Cell,
    /// One past the last cell on each axis.
    pub high: Cell,
}

impl Region {
    /// The length along each axis.
    #[inline]
    pub fn extent(&self) -> [u32; 3] {
        from_fn(|axis| self.high[axis].saturating_sub(self.low[axis]))
    }

    /// The number of cells.
    #[inline]
    pub fn volume(&self) -> usize {
        self.extent().iter().map(|&length| length as usize).product()
    }

    /// Whether it has no cells.
    #[inline]
    pub fn is_empty(&self) -> bool {
        (0..3).any(|axis| self.high[axis] <= self.low[axis])
    }

    /// Whether `cell` is inside.
    #[inline]
    pub fn contains(&self, cell: Cell) -> bool {
        (0..3).all(|axis| self.low[axis] <= cell[axis] && cell[axis] < self.high[axis])
    }

    /// Whether all of `other` is inside.
    #[inline]
    pub fn encloses(&self, other: &Region) -> bool {
        (0..3).all(|axis| self.low[axis] <= other.low[axis] && other.high[axis] <= self.high[axis])
    }

    /// The cells in both, if there are any.
    #[inline]
    pub fn intersect(&self, other: &Region) -> Option<Region> {
        let both = Region {
            low: from_fn(|axis| self.low[axis].max(other.low[axis])),
            high: from_fn(|axis| self.high[axis].min(other.high[axis])),
        };
        (!both.is_empty()).then_some(both)
    }

    /// Whether each of its cells is in at least one of `parts`, which may overlap.
    pub fn is_covered_by(&self, parts: impl IntoIterator<Item = Region>) -> bool {
        self.uncovered_by(parts).is_empty()
    }

    /// Disjoint boxes that make up what `parts` leave of this region.
    pub fn uncovered_by(&self, parts: impl IntoIterator<Item = Region>) -> Vec<Region> {
        let mut uncovered = Vec::from_iter(self.intersect(self));
        for part in parts {
            for position in (0..uncovered.len()).rev() {
                if let Some(covered) = uncovered[position].intersect(&part) {
                    uncovered.swap_remove(position).push_difference(covered, &mut uncovered);
                }
            }
        }
        uncovered
    }

    /// Appends up to six boxes that cover this region outside `inner`, which it must enclose.
    fn push_difference(mut self, inner: Region, out: &mut Vec<Region>) {
        for axis in 0..3 {
            let (mut below, mut above) = (self, self);
            (below.high[axis], above.low[axis]) = (inner.low[axis], inner.high[axis]);
            out.extend([below, above].into_iter().filter(|side| !side.is_empty()));
            (self.low[axis], self.high[axis]) = (inner.low[axis], inner.high[axis]);
        }
    }

    /// The smallest region that encloses both.
    pub fn hull(&self, other: &Region) -> Region {
        Region {
            low: from_fn(|axis| self.low[axis].min(other.low[axis])),
            high: from_fn(|axis| self.high[axis].max(other.high[axis])),
        }
    }

    /// Adds this region to `boxes`. Two boxes are merged if their hull has no more cells than they
    /// have together.
    pub fn join_into(mut self, boxes: &mut Vec<Region>) {
        let pays = |a: &Region, b: &Region| a.hull(b).volume() <= a.volume() + b.volume();
        while let Some(position) = boxes.iter().position(|old| pays(old, &self)) {
            self = boxes.swap_remove(position).hull(&self);
        }
        boxes.push(self);
    }

    /// Its two halves along its longest axis. It must have at least two cells.
    pub fn halves(&self) -> [Region; 2] {
        let extent = self.extent();
        let axis = (0..3).rev().max_by_key(|&axis| extent[axis]).expect("there are axes");
        let (mut first, mut second, middle) = (*self, *self, self.low[axis] + extent[axis] / 2);
        (first.high[axis], second.low[axis]) = (middle, middle);
        [first, second]
    }

    /// Its cells at `z`.
    #[inline]
    pub fn plane(&self, z: u32) -> Region {
        Region { low: [z, self.low[1], self.low[2]], high: [z + 1, self.high[1], self.high[2]] }
    }

    /// The position of `cell` when the region is laid out in C order.
    #[inline]
    pub fn index_of(&self, cell: Cell) -> usize {
        let [_, ny, nx] = self.extent().map(|length| length as usize);
        let [z, y, x] = from_fn(|axis| (cell[axis] - self.low[axis]) as usize);
        (z * ny + y) * nx + x
    }

    /// The inverse of [`Region::index_of`].
    #[inline]
    pub fn cell_at(&self, index: usize) -> Cell {
        let [_, ny, nx] = self.extent().map(|length| length as usize);
        let offsets = [index / nx / ny, index / nx % ny, index % nx];
        from_fn(|axis| self.low[axis] + offsets[axis] as u32)
    }

    /// How many of its cells come before `end` in C order. That cell may lie anywhere.
    #[inline]
    pub(crate) fn count_before(&self, end: Cell) -> usize {
        let (mut count, mut is_within) = (0, true);
        for (axis, length) in self.extent().into_iter().enumerate() {
            let offset = end[axis].saturating_sub(self.low[axis]).min(length);
            count = count * length as usize + if is_within { offset as usize } else { 0 };
            is_within &= (self.low[axis]..self.high[axis]).contains(&end[axis]);
        }
        count
    }

    /// The first cell of each run along x, in C order.
    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = Cell> + use<> {
        let Region { low, high } = *self;
        (low[0]..high[0]).flat_map(move |z| (low[1]..high[1]).map(move |y| [z, y, low[2]]))
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([z0, y0, x0], [z1, y1, x1]) = (self.low, self.high);
        write!(f, "[{z0}:{z1}, {y0}:{y1}, {x0}:{x1}]")
    }
}
