//! The indices that a step sees around its region. On a periodic axis they continue past the edge
//! of the grid, so one cell can have several *images*.

use std::ops::Range;

use stratus_grid::{Cells, Grid, Margin, Region};

use super::lane::round_small;
use crate::{Failure, Input, Model};

/// Each image of a cell is copied, and each image of an observation is triggered.
const MAX_IMAGES: u64 = 1 << 12;

/// The indices within `margin` of a region along each axis. They run past a periodic edge, and
/// stop at any other edge.
pub(super) fn around(grid: &Grid, region: &Region, margin: Margin) -> [Range<i64>; 3] {
    std::array::from_fn(|axis| {
        let low = i64::from(region.low[axis]) - i64::from(margin[axis]);
        let high = i64::from(region.high[axis]) + i64::from(margin[axis]);
        match grid.periodic()[axis] {
            true => low..high,
            false => low.max(0)..high.min(grid.shape()[axis].into()),
        }
    })
}

/// Some of the input's cells, and what to add to their indices to get those that the region sees.
pub(super) struct Piece<'a> {
    pub cells: &'a Cells,
    pub region: Region,
    pub offset: [i64; 3],
}

impl Piece<'_> {
    /// The indices at which the region sees this piece.
    pub fn span(&self) -> [Range<i64>; 3] {
        let Piece { region: Region { low, high }, offset, .. } = *self;
        [0, 1, 2].map(|n| i64::from(low[n]) + offset[n]..i64::from(high[n]) + offset[n])
    }
}

/// The parts of the input's state that lie within `margin` of its region. They may overlap.
pub(super) fn pieces<'a>(input: &Input<'a>, margin: Margin) -> Vec<Piece<'a>> {
    let mut pieces = Vec::new();
    for image in input.grid.images(&input.region, margin) {
        pieces.extend(input.state.iter().filter_map(|cells| {
            let region = cells.region().intersect(&image.region)?;
            Some(Piece { cells, region, offset: image.offset })
        }));
    }
    pieces
}

/// Fails if a cell would have too many images, which does not depend on the region. Panics if the
/// input's state has a gap, which is the caller's bug and must never be filled.
pub(super) fn check_input(model: &Model, input: &Input<'_>) -> Result<(), Failure> {
    check_input_within(model, input, model.reach.halo())
}

/// The same, for work that reads no further than `margin` from the region.
pub(super) fn check_input_within(
    model: &Model,
    input: &Input<'_>,
    margin: Margin,
) -> Result<(), Failure> {
    let (grid, halo) = (input.grid, model.reach.halo());
    let images = |axis: usize| u64::from(2 * halo[axis] / grid.shape()[axis] + 1);
    if (0..3).filter(|&axis| grid.periodic()[axis]).map(images).product::<u64>() > MAX_IMAGES {
        return Err(Failure::certain("the model's reach is far longer than the periodic axes"));
    }
    for region in grid.surroundings(&input.region, margin) {
        let is_covered = region.is_covered_by(input.state.iter().map(Cells::region));
        assert!(is_covered, "the state of a step does not cover {region}");
    }
    let has_cell_size = |cells: &Cells| cells.cell_bytes() == model.state.bytes();
    assert!(input.state.iter().all(has_cell_size), "the state belongs to another model");
    Ok(())
}

/// Where a region sees an observation along y and x.
pub(super) struct Images {
    /// The length of each axis if it is periodic, and otherwise zero.
    pub periods: [i64; 2],
    /// The offset of each image from the [first](first_image). There are several only if the region
    /// and its reach are longer than a periodic axis.
    pub offsets: Vec<[i64; 2]>,
}

impl Images {
    /// `None` if the reach is as long as a periodic axis.
    pub fn new(grid: &Grid, region: &Region, reach: Margin) -> Option<Images> {
        let along = |axis: usize| {
            let (length, span) = (grid.shape()[axis], region.extent()[axis] + 2 * reach[axis]);
            match grid.periodic()[axis] {
                true => (reach[axis] < length).then(|| (length.into(), span.div_ceil(length))),
                false => Some((0, 1)),
            }
        };
        let ((y_period, ys), (x_period, xs)) = (along(1)?, along(2)?);
        let row = |y| (0..xs).map(move |x| [i64::from(y) * y_period, i64::from(x) * x_period]);
        Some(Images { periods: [y_period, x_period], offsets: (0..ys).flat_map(row).collect() })
    }
}

/// The index nearest to `position`, counted from `low`. On a periodic axis it is moved by one
/// period if needed, to the first image at or after `-reach`.
#[inline(always)]
pub(super) fn first_image(position: f64, low: i64, reach: i64, period: i64) -> i64 {
    let index = round_small((position + 0.5).floor()) - low;
    let index = if index < -reach { index + period } else { index };
    if index >= period - reach { index - period } else { index }
}
