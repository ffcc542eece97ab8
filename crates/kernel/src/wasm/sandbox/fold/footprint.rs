//! The part of a region that an observation can reach.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::Margin;

pub(super) struct Footprint {
    /// The observation's nearest cell, counted from the region's first cell.
    pub centre: [i64; 3],
    /// Along each axis, which of the cells within reach are in the region.
    pub kept: [Range<usize>; 3],
    /// The first kept cell, counted from the region's first cell.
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
