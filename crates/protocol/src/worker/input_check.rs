//! Compares a step's cells, halos and rows with their checksums, so that a bit which has flipped in
//! memory is never committed.
//!
//! A flipped bit stays flipped, so a value that is right after its last use was right at every use.
//! The check follows the step through the block, and finds its inputs still in the processor's cache.

use stratus_grid::{Cell, Cells, Grid, Region, SealCheck};
use stratus_kernel::{Failure, Reach, RowCheck};

use super::IterationWork;
use super::job::Inputs;
use crate::kernels::faulty_hardware;
use crate::ledger::Definition;
use crate::message::Area;

/// The check goes on whenever the step has made this many more bytes of cells.
const STRIDE_BYTES: usize = 16 << 10;

pub(super) struct InputCheck {
    cells: Vec<SealCheck>,
    /// Each with the planes by which its triggers are ahead of the new cells, at least.
    rows: Vec<(RowCheck, u32)>,
    region: Region,
    cell_bytes: usize,
    /// `None` if the step's halo wraps round.
    lag: Option<Lag>,
    made_bytes: usize,
    due_bytes: usize,
}

/// How far behind its newest cell a step still reads.
#[derive(Clone, Copy)]
struct Lag {
    /// The slowest axis of its sweep, and the cells along it.
    axis: usize,
    cells: u32,
    /// Whether it reads neighbours along the faster axes too.
    reads_across: bool,
}

impl Lag {
    /// `None` if the step of `region` reads the other end of the grid.
    fn of(grid: &Grid, reach: Reach, region: Region) -> Option<Lag> {
        let axis = grid.shape().iter().position(|&length| length > 1).unwrap_or(0);
        let (halo, length) = (reach.halo()[axis], grid.shape()[axis]);
        let is_at_an_end = region.low[axis] < halo || region.high[axis] + halo > length;
        let cells = reach.neighbours[axis].max(reach.read[axis].saturating_sub(reach.emit[axis]));
        let reads_across = reach.neighbours[axis + 1..].iter().any(|&cells| cells > 0);
        (!(grid.periodic()[axis] && is_at_an_end)).then_some(Lag { axis, cells, reads_across })
    }

    /// A cell before which, in C order, the step reads nothing more once it has made `newest`.
    fn behind(self, mut newest: Cell) -> Option<Cell> {
        newest[self.axis] = newest[self.axis].checked_sub(self.cells)?;
        if self.reads_across {
            newest[self.axis + 1..].fill(0);
        }
        Some(newest)
    }
}

/// The inputs that have changed.
pub(super) struct Flipped {
    cells: Vec<Region>,
    has_rows: bool,
}

impl InputCheck {
    pub fn new(definition: &Definition, region: Region, inputs: &Inputs) -> InputCheck {
        let model = &definition.model;
        let least = model.kinds.iter().map(|it| it.reach[0]).fold(model.reach.emit[0], u32::min);
        let rows = inputs.observations.iter();
        let mut check = InputCheck {
            cells: Vec::new(),
            rows: rows.map(|it| (RowCheck::new(it.clone()), it.reach([least; 3])[0])).collect(),
            region,
            cell_bytes: definition.cell_bytes(),
            lag: Lag::of(&definition.grid, model.reach, region),
            made_bytes: 0,
            due_bytes: STRIDE_BYTES,
        };
        check.add_cells(definition, region, &inputs.state);
        check
    }

    /// Also checks what the step of `region` reads of `state`, such as copies with assigned values.
    pub fn add_cells(&mut self, definition: &Definition, region: Region, state: &[Cells]) {
        for part in definition.grid.surroundings(&region, definition.model.reach.halo()) {
            self.cells.extend(state.iter().filter_map(|cells| SealCheck::new(cells, part)));
        }
    }

    /// Checks what the step has finished with, now that it has made `bytes` more of its cells.
    /// Returns `bytes`, as a sink does.
    pub fn advance(&mut self, bytes: usize) -> usize {
        self.made_bytes += bytes;
        let Some(lag) = self.lag.filter(|_| self.made_bytes >= self.due_bytes) else {
            return bytes;
        };
        self.due_bytes = self.made_bytes + STRIDE_BYTES;
        let newest = self.region.cell_at(self.made_bytes / self.cell_bytes - 1);
        if let Some(end) = lag.behind(newest) {
            self.cells.iter_mut().for_each(|it| it.advance(end));
        }
        // A plane has all its totals before its first cell is made.
        self.rows.iter_mut().for_each(|(it, lead)| it.advance(newest[0] + *lead + 1));
        bytes
    }

    /// Checks the rest, once the step has ended.
    pub fn finish(self) -> Result<(), Flipped> {
        let flipped = |it: SealCheck| Some(it.region()).filter(|_| !it.finish());
        let cells = Vec::from_iter(self.cells.into_iter().filter_map(flipped));
        let has_rows = !self.rows.into_iter().all(|(it, _)| it.finish());
        if cells.is_empty() && !has_rows { Ok(()) } else { Err(Flipped { cells, has_rows }) }
    }
}

impl IterationWork {
    /// Drops the flipped inputs of a task for `area`. Returns the failure that has it fetch them again.
    pub(super) async fn drop_flipped(&self, flipped: Flipped, area: Option<Area>) -> Failure {
        let (store, (state, plan)) = (&self.cx.store, &self.before);
        for region in flipped.cells {
            let position = plan.position_of_key(self.definition.grid.key(region.low));
            store.drop_flipped_block::<()>(state.block(plan.assignments[position].block));
        }
        if let Some(area) = area.filter(|_| flipped.has_rows) {
            store.note_flipped(area);
            self.cx.observations.fetch_again(self, area);
        }
        self.overlays.forget().await;
        faulty_hardware()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_is_checked_before_its_last_use() {
        let neighbours = [[0; 3], [1, 0, 0], [0, 1, 0], [0, 0, 2], [1, 1, 1]];
        for (neighbours, read) in neighbours.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
            for shape in [[7, 4, 5], [1, 7, 5], [1, 1, 7]] {
                let grid = Grid::new(shape, [false, shape[0] > 1, shape[1] > 1]).unwrap();
                let (reach, all) =
                    (Reach { emit: [2; 3], read: [read; 3], neighbours }, grid.whole());
                let lag = Lag::of(&grid, reach, all).unwrap();
                for made in 0..all.volume() {
                    let newest = all.cell_at(made);
                    let Some(end) = lag.behind(newest) else { continue };
                    let later = (made + 1..all.volume()).map(|index| all.cell_at(index));
                    let cells = later.map(|low| Region { low, high: low.map(|it| it + 1) });
                    let mut boxes = cells.flat_map(|it| grid.surroundings(&it, neighbours));
                    assert!(boxes.all(|it| it.low >= end));
                    // The next plane to be triggered is 3 further on.
                    assert!(newest[0] + 3 - read > end[0] || shape[0] == 1);
                }
            }
        }
    }
}
