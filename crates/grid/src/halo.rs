//! The cells within a margin of a region, on a grid whose axes may be periodic.

use std::array::from_fn;

use crate::{Grid, Margin, Region};

/// A box of the grid, as it appears to a region that has been grown past a periodic edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Image {
    /// The cells, inside the grid.
    pub region: Region,
    /// Adding this to a cell's indices gives its position in the grown region.
    pub offset: [i64; 3],
}

/// A stretch of one axis: its first index, one past its last, and its offset.
type Stretch = (u32, u32, i64);

impl Grid {
    /// `region` grown by `margin`, as boxes of the grid. If the grown region is longer than a
    /// periodic axis, a cell has several images.
    pub fn images(&self, region: &Region, margin: Margin) -> Vec<Image> {
        combine(from_fn(|axis| self.stretches(region, margin, axis)))
    }

    /// The cells within `margin` of `region`, each once, as disjoint boxes.
    pub fn surroundings(&self, region: &Region, margin: Margin) -> Vec<Region> {
        let once = |axis: usize| {
            let (stretches, length) = (self.stretches(region, margin, axis), self.shape()[axis]);
            let seen: u64 = stretches.iter().map(|&(low, high, _)| u64::from(high - low)).sum();
            if seen >= u64::from(length) { vec![(0, length, 0)] } else { stretches }
        };
        combine(from_fn(once)).into_iter().map(|image| image.region).collect()
    }

    fn stretches(&self, region: &Region, margin: Margin, axis: usize) -> Vec<Stretch> {
        let length = i64::from(self.shape()[axis]);
        let low = i64::from(region.low[axis]) - i64::from(margin[axis]);
        let high = i64::from(region.high[axis]) + i64::from(margin[axis]);
        let laps = match self.periodic()[axis] {
            true => low.div_euclid(length)..=(high - 1).div_euclid(length),
            false => 0..=0,
        };
        laps.map(|lap| lap * length)
            .map(|offset| {
                ((low - offset).max(0) as u32, (high - offset).min(length) as u32, offset)
            })
            .collect()
    }
}

fn combine([zs, ys, xs]: [Vec<Stretch>; 3]) -> Vec<Image> {
    let mut images = Vec::new();
    for z in &zs {
        for y in &ys {
            images.extend(xs.iter().map(|x| Image {
                region: Region { low: [z.0, y.0, x.0], high: [z.1, y.1, x.1] },
                offset: [z.2, y.2, x.2],
            }));
        }
    }
    images
}
