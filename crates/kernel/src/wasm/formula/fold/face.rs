//! The rows of totals that the spreads of one row of cells reach, and how they share vectors.

use std::ops::Range;

use super::super::ring::{Ring, Target};
use crate::wasm::lane::LINE_LANES;

/// A row that spreads reach: the numbers of its weights, and its first lane in the ring.
#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    pub dz: u16,
    pub dy: u16,
    pub lane: u32,
}

/// The rows of a face that lie in the region.
pub(super) struct Face {
    rows: [Row; LINE_LANES * LINE_LANES],
    count: usize,
}

impl Face {
    /// The face of spreads at `y`, whose `planes` go to the region's planes from `z` on.
    #[inline(always)]
    pub fn new<const N: usize>(
        ring: &Ring,
        y: usize,
        height: usize,
        planes: Range<usize>,
        z: usize,
    ) -> Face {
        let (mut face, rows) =
            (Face { rows: [Row::default(); _], count: 0 }, &ring.rows()[y..][..height]);
        let first = rows.iter().take_while(|&&row| row == Target::OUTSIDE).count();
        let end = first + rows.iter().filter(|&&row| row != Target::OUTSIDE).count();
        let mut push = |dz: usize, dy: usize| {
            let lane = (ring.plane(z + dz - planes.start) + rows[dy]) as u32;
            face.rows[face.count] = Row { dz: dz as u16, dy: dy as u16, lane };
            face.count += 1;
        };
        // The rows that would not fill a vector along y come last, along z.
        let middle = if can_pick::<N>() { end } else { end - (end - first) % N };
        planes.clone().for_each(|dz| (first..middle).for_each(|dy| push(dz, dy)));
        (middle..end).for_each(|dy| planes.clone().for_each(|dz| push(dz, dy)));
        face
    }

    /// Divides the rows into those that share a vector.
    pub fn vectors<const N: usize>(&self) -> impl Iterator<Item = &[Row]> {
        let mut rows = &self.rows[..self.count];
        std::iter::from_fn(move || {
            let (first, most) = (*rows.first()?, &rows[..rows.len().min(N)]);
            let in_line = |[z, y]: [u16; 2]| {
                let steps = (0..).zip(most);
                steps
                    .take_while(|(n, it)| [it.dz, it.dy] == [first.dz + n * z, first.dy + n * y])
                    .count()
            };
            let count =
                if can_pick::<N>() { most.len() } else { in_line([0, 1]).max(in_line([1, 0])) };
            rows.split_off(..count)
        })
    }
}

/// Whether one instruction picks any weights of an axis. If not, a vector's rows lie in a line.
const fn can_pick<const N: usize>() -> bool {
    N == LINE_LANES
}
