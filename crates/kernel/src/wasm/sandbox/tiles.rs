//! The step of an ordered model, whose lists are built for a few cells at a time.
//!
//! The lists hold every pair of an observation and a cell in the open planes, which can be far more
//! than the block itself. A sweep therefore stops when they pass [`MAX_LIST_BYTES`], and the planes
//! that it has not finished are halved into two *tiles*. A tile is a step like any other, so the
//! bits do not depend on the tiles.

use stratus_grid::{Cells, Region};

use super::fold::MAX_LIST_BYTES;
use super::sweep::Purpose;
use super::{Sandbox, add_words};
use crate::{Failure, Input, NewCells, Outcome, PhaseTimes};

impl Sandbox {
    pub(super) fn step_in_tiles(&self, input: &Input<'_>) -> Result<Outcome, Failure> {
        let (whole, cell_bytes) = (input.region, self.model.state.bytes());
        let mut cells = vec![0; whole.volume() * cell_bytes];
        let mut statistics = vec![0; self.model.statistic_words()];
        // Neighbouring tiles are about equally dense, so each starts from the size that last fitted.
        let (mut tiles, mut max_columns) = (vec![whole], usize::MAX);
        while let Some(mut region) = tiles.pop() {
            let columns = region.plane(region.low[0]).volume();
            if columns > max_columns {
                tiles.extend(halves(region));
                continue;
            }
            let purpose = if columns > 1 { Purpose::Tile } else { Purpose::Step };
            let (tile, row_bytes) =
                (Input { region, ..*input }, region.extent()[2] as usize * cell_bytes);
            let swept = self.arena.retry(|arena_bytes| {
                self.sweep(&tile, arena_bytes, purpose, |sweep, z| {
                    let mut plane = NewCells::default();
                    let aggregate = || {
                        sweep.instance.parts().1.complete(z, &[])?;
                        sweep.aggregate_plane(z, &mut plane)
                    };
                    PhaseTimes::on(|spent| &mut spent.aggregate, aggregate)?;
                    for (first, row) in region.plane(z).rows().zip(plane.buffer().chunks(row_bytes))
                    {
                        cells[whole.index_of(first) * cell_bytes..][..row_bytes]
                            .copy_from_slice(row);
                    }
                    Ok(())
                })
            })?;
            add_words(&mut statistics, swept.statistics);
            region.low[0] = swept.end;
            if swept.end < region.high[0] {
                max_columns = columns - 1;
                tiles.push(region);
            } else if swept.list_bytes < MAX_LIST_BYTES / 3 {
                max_columns = max_columns.max(3 * columns);
            }
        }
        Ok(Outcome { cells: Cells::new(whole, cells), statistics })
    }
}

/// The halves of a region along the longer of y and x, the later half first.
fn halves(region: Region) -> [Region; 2] {
    let axis = if region.extent()[1] >= region.extent()[2] { 1 } else { 2 };
    let (mut first, mut second) = (region, region);
    first.high[axis] = region.low[axis] + region.extent()[axis] / 2;
    second.low[axis] = first.high[axis];
    [second, first]
}
