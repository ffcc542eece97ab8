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
    /// Records cover the model's reach, `most`. The centre must be within the observation's own
    /// `reach` of the region.
    #[inline]
    pub fn new(centre: [i64; 3], most: Margin, reach: Margin, extent: [u32; 3]) -> Footprint {
        let first: [i64; 3] = from_fn(|axis| (centre[axis] - i64::from(reach[axis])).max(0));
        let kept = from_fn(|axis| {
            let low = centre[axis] - i64::from(most[axis]);
            let end = (centre[axis] + i64::from(reach[axis]) + 1).min(extent[axis].into());
            (first[axis] - low) as usize..(end - low) as usize
        });
        Footprint { centre, kept, first: first.map(|index| index as usize) }
    }
}
