//! A step's observations, in the order in which the sweep meets them.

use std::ops::Range;

use stratus_grid::{Origin, RowFormat};

use super::window::{around, length};
use crate::{Failure, Input, Model};

/// Observations this close along x share their totals' cache lines, so need no order.
const CELLS_PER_BIN: usize = 8;
/// Images may make a step this many more arrivals than it has rows.
const MOST_EXTRA_ARRIVALS: usize = 1 << 25;

const TOO_MANY_IMAGES: &str =
    "the model ran out of memory: its reach is long for the periodic axes";

/// One image of an observation: round a periodic axis a region may see several.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrival {
    pub run: u32,
    pub row: u32,
    /// Where the region sees the nearest cell.
    pub y: i32,
    pub x: i32,
}

/// A counting sort by cell, whose space serves one step after another.
#[derive(Default)]
pub(super) struct Arrivals {
    unsorted: Vec<(u32, Arrival)>,
    sorted: Vec<Arrival>,
    /// Where each bin ends in `sorted`.
    ends: Vec<u32>,
    planes: Range<i64>,
    bins_per_plane: usize,
}

impl Arrivals {
    pub fn sort(&mut self, model: &Model, input: &Input<'_>) -> Result<(), Failure> {
        let format = RowFormat::new(*input.grid, &model.observation);
        let span = around(input.grid, &input.region, model.reach.emit);
        let bins_per_row = length(&span[2]).div_ceil(CELLS_PER_BIN);
        let (bins_per_plane, planes) = (bins_per_row * length(&span[1]), span[0].clone());
        let Arrivals { unsorted, sorted, ends, .. } = self;
        unsorted.clear();
        ends.clear();
        ends.resize(bins_per_plane * length(&planes), 0);

        let mut add = |run: usize, row: usize, cell: [i64; 3]| {
            let [z, y, x] = std::array::from_fn(|axis| (cell[axis] - span[axis].start) as usize);
            let bin = z * bins_per_plane + y * bins_per_row + x / CELLS_PER_BIN;
            let (run, row, y, x) = (run as u32, row as u32, cell[1] as i32, cell[2] as i32);
            ends[bin] += 1;
            unsorted.push((bin as u32, Arrival { run, row, y, x }));
        };
        let shape = input.grid.shape().map(i64::from);
        let wraps = (0..3).any(|axis| span[axis].start < 0 || span[axis].end > shape[axis]);
        let mut extra = 0;
        for (run, rows) in input.observations.iter().enumerate() {
            for (row, bytes) in rows.chunks_exact(format.row_bytes()).enumerate() {
                let Some(cell) = format.nearest(&bytes[Origin::BYTES..]) else { continue };
                let cell = cell.map(i64::from);
                if wraps {
                    let images = for_each_image(cell, &span, shape, |image| add(run, row, image));
                    extra += images.saturating_sub(1);
                    if extra > MOST_EXTRA_ARRIVALS {
                        return Err(Failure::uncertain(TOO_MANY_IMAGES));
                    }
                } else if (0..3).all(|axis| span[axis].contains(&cell[axis])) {
                    add(run, row, cell);
                }
            }
        }

        ends.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        sorted.resize(unsorted.len(), Arrival::default());
        let (sorted, ends) = (&mut sorted[..], &mut ends[..]);
        for &(bin, arrival) in unsorted.iter() {
            let end = &mut ends[bin as usize];
            sorted[*end as usize] = arrival;
            *end += 1;
        }
        (self.planes, self.bins_per_plane) = (planes, bins_per_plane);
        Ok(())
    }

    /// Those whose nearest cell is in plane `z`.
    pub fn in_plane(&self, z: i64) -> &[Arrival] {
        if !self.planes.contains(&z) {
            return &[];
        }
        let first_bin = (z - self.planes.start) as usize * self.bins_per_plane;
        let start = first_bin.checked_sub(1).map_or(0, |bin| self.ends[bin]);
        &self.sorted[start as usize..self.ends[first_bin + self.bins_per_plane - 1] as usize]
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.unsorted) + size_of_val(&*self.sorted) + size_of_val(&*self.ends)
    }
}

/// Returns their number. Along an axis that does not wrap, the span is too short to hold any
/// image but the cell itself.
fn for_each_image(
    cell: [i64; 3],
    span: &[Range<i64>; 3],
    shape: [i64; 3],
    mut visit: impl FnMut([i64; 3]),
) -> usize {
    let along = |axis: usize| {
        let first = span[axis].start + (cell[axis] - span[axis].start).rem_euclid(shape[axis]);
        (first..span[axis].end).step_by(shape[axis] as usize)
    };
    for z in along(0) {
        for y in along(1) {
            along(2).for_each(|x| visit([z, y, x]));
        }
    }
    (0..3).map(|axis| along(axis).count()).product()
}
