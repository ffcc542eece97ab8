//! The indices that a step sees around its region. On a periodic axis they continue past the edge
//! of the grid, so one cell can have several *images*.

use std::ops::Range;

use stratus_grid::{Cells, Grid, Margin, Region};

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

/// Fails if a cell would have too many images, which does not depend on the region. Panics if the
/// input's state has a gap, which is the caller's bug and must never be filled.
pub(super) fn check_input(model: &Model, input: &Input<'_>) -> Result<(), Failure> {
    let (grid, halo) = (input.grid, model.reach.halo());
    let images = |axis: usize| u64::from(2 * halo[axis] / grid.shape()[axis] + 1);
    if (0..3).filter(|&axis| grid.periodic()[axis]).map(images).product::<u64>() > MAX_IMAGES {
        return Err(Failure::certain("the model's reach is far longer than the periodic axes"));
    }
    for region in grid.surroundings(&input.region, halo) {
        let is_covered = region.is_covered_by(input.state.iter().map(Cells::region));
        assert!(is_covered, "the state of a step does not cover {region}");
    }
    let has_cell_size = |cells: &Cells| cells.cell_bytes() == model.state.bytes();
    assert!(input.state.iter().all(has_cell_size), "the state belongs to another model");
    Ok(())
}
