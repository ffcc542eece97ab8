//! What the hot loops share, for a model whose every field is a sum with a power of two as its
//! quantum.
//!
//! They check a whole record at once, and add without looking for overflow. What they cannot
//! vouch for they leave to the careful way, one transition at a time, which gives the same bits.
//!
//! Along x the lanes that an observation reaches are contiguous. They are covered by whole aligned
//! vectors, with zero in the lanes that stick out, and a few of those make a *strip*.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::Margin;

use super::vectors::{Index, LINE_LANES, is_power_of_two};

/// What a strip of this many vectors needs fits in registers.
pub(super) const MAX_VECTORS: usize = 4;
/// Bounds the table of meanings.
pub(super) const MAX_ROW_LANES: usize = 4096;

/// The open totals of a region.
pub(super) struct Target<'a> {
    pub ring: &'a mut [i64],
    /// Where each plane starts. Like `row_lanes`, these are multiples of a cache line.
    pub planes: &'a [usize],
    pub row_lanes: usize,
    pub extent: [i64; 3],
    pub headroom: &'a mut f64,
}

/// The part of a region that is within reach of one cell.
#[derive(Clone)]
pub(super) struct Footprint {
    /// That cell, counted from the region's first.
    pub centre: [i64; 3],
    /// Along each axis, which of the cells within reach are in the region.
    pub kept: [Range<usize>; 3],
    /// The first of those, counted from the region's first.
    pub first: [usize; 3],
}

impl Footprint {
    /// The centre must be within reach of the region.
    #[inline]
    pub fn new(centre: [i64; 3], reach: Margin, extent: [u32; 3]) -> Footprint {
        let low: [i64; 3] = from_fn(|axis| centre[axis] - i64::from(reach[axis]));
        let kept = from_fn(|axis| {
            let end = (i64::from(extent[axis]) - low[axis]).min(2 * i64::from(reach[axis]) + 1);
            (-low[axis]).max(0) as usize..end as usize
        });
        Footprint { centre, kept, first: low.map(|index| index.max(0) as usize) }
    }
}

/// What a lane stands for in a row of a spread or a box, from a cache line before the row's start
/// to a strip beyond its end.
pub(super) struct LaneMap {
    /// Along x, from the start of the row; its width, for a lane that sticks out.
    pub cells: Vec<Index>,
    pub fields: Vec<Index>,
    pub scales: Vec<f64>,
}

/// A few vectors of every row of a footprint.
#[derive(Clone, Copy)]
pub(super) struct Strip {
    /// From the start of a plane.
    pub first_lane: usize,
    /// Which of the meanings that lane has.
    pub meaning: usize,
    /// How many vectors are left of the row, of which it takes up to [`MAX_VECTORS`].
    pub vectors: usize,
}

pub(super) struct Sums {
    /// The cells within reach along each axis.
    pub widths: [usize; 3],
    /// One over each field's quantum. Being powers of two, they can be applied before the
    /// weights without changing a bit.
    pub scales: Vec<f64>,
    pub largest_scale: f64,
    pub lane_map: LaneMap,
}

impl Sums {
    /// `None` unless every quantum is a power of two.
    pub fn new(quanta: &[f64], reach: Margin) -> Option<Sums> {
        let (fields, widths) = (quanta.len(), reach.map(|cells| 2 * cells as usize + 1));
        let exact = quanta.iter().copied().all(is_power_of_two);
        if !(exact && (1..=MAX_ROW_LANES).contains(&(fields * widths[2]))) {
            return None;
        }
        let scales: Vec<f64> = quanta.iter().map(|quantum| 1.0 / quantum).collect();
        let lanes = (0..fields * widths[2] + (1 + MAX_VECTORS) * LINE_LANES)
            .map(|meaning| meaning.wrapping_sub(LINE_LANES));
        let lane_map = LaneMap {
            cells: lanes.clone().map(|lane| Index::new(widths[2].min(lane / fields))).collect(),
            fields: lanes.clone().map(|lane| Index::new(lane % fields)).collect(),
            scales: lanes.map(|lane| scales[lane % fields]).collect(),
        };
        let largest_scale = scales.iter().copied().fold(0.0, f64::max);
        Some(Sums { widths, scales, largest_scale, lane_map })
    }

    /// The first strip of a footprint, for vectors of `N` lanes.
    #[inline(always)]
    pub fn first_strip<const N: usize>(&self, footprint: &Footprint, row_lanes: usize) -> Strip {
        let (fields, kept) = (self.scales.len(), &footprint.kept[2]);
        let lane = footprint.first[2] * fields;
        Strip {
            first_lane: footprint.first[1] * row_lanes + lane - lane % N,
            meaning: LINE_LANES + kept.start * fields - lane % N,
            vectors: (lane % N + (kept.end - kept.start) * fields).div_ceil(N),
        }
    }
}

impl Strip {
    #[inline(always)]
    pub fn next<const N: usize>(self) -> Option<Strip> {
        (self.vectors > MAX_VECTORS).then(|| Strip {
            first_lane: self.first_lane + MAX_VECTORS * N,
            meaning: self.meaning + MAX_VECTORS * N,
            vectors: self.vectors - MAX_VECTORS,
        })
    }

    /// The part of a table of meanings that is about this strip.
    #[inline(always)]
    pub fn of<T, const N: usize, const VECTORS: usize>(self, table: &[T]) -> &[[T; N]; VECTORS] {
        let vectors = table[self.meaning..][..N * VECTORS].as_chunks().0;
        vectors.try_into().expect("that is how many were taken")
    }
}
