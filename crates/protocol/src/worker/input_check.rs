//! Compares a step's cells, halos and rows with their checksums, so that a bit which has flipped in
//! memory is never committed.
//!
//! A flipped bit stays flipped, so a value that is right after its last use was right at every use.
//! The check follows the step through the block, and finds its inputs still in the processor's cache.

use stratus_grid::{Cells, Region, SealCheck};
use stratus_kernel::{Failure, RowCheck};

use super::IterationWork;
use super::job::Inputs;
use crate::ledger::Definition;
use crate::message::Area;

/// The check goes on whenever the step has made this many more bytes of cells.
const STRIDE_BYTES: usize = 32 << 10;

pub(super) struct InputCheck {
    cells: Vec<SealCheck>,
    rows: Vec<RowCheck>,
    /// The slowest axis of the step's sweep, its first index, and the size of the cells of an index.
    sweep: (usize, u32, usize),
    /// How far behind its newest cells the step still reads. `None` if its halo wraps round.
    lag: Option<u32>,
    made_bytes: usize,
    due_bytes: usize,
}

/// The inputs that have changed.
pub(super) struct Flipped {
    cells: Vec<Region>,
    has_rows: bool,
}

impl InputCheck {
    pub fn new(definition: &Definition, region: Region, inputs: &Inputs) -> InputCheck {
        let (grid, reach) = (&definition.grid, definition.model.reach);
        let axis = grid.shape().iter().position(|&length| length > 1).unwrap_or(0);
        let slice_bytes =
            region.volume() / region.extent()[axis] as usize * definition.cell_bytes();
        let (halo, length) = (reach.halo()[axis], grid.shape()[axis]);
        let is_at_an_end = region.low[axis] < halo || region.high[axis] + halo > length;
        let lag = reach.neighbours[axis].max(reach.read[axis].saturating_sub(reach.emit[axis]));
        let mut check = InputCheck {
            cells: Vec::new(),
            rows: inputs.observations.iter().cloned().map(RowCheck::new).collect(),
            sweep: (axis, region.low[axis], slice_bytes),
            lag: (!(grid.periodic()[axis] && is_at_an_end)).then_some(lag),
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
        let (axis, first, slice_bytes) = self.sweep;
        self.due_bytes = (self.made_bytes + STRIDE_BYTES).next_multiple_of(slice_bytes);
        let end = first + (self.made_bytes / slice_bytes) as u32;
        self.cells.iter_mut().for_each(|it| it.advance(axis, end.saturating_sub(lag)));
        if axis == 0 {
            self.rows.iter_mut().for_each(|it| it.advance(end));
        }
        bytes
    }

    /// Checks the rest, once the step has ended.
    pub fn finish(self) -> Result<(), Flipped> {
        let flipped = |it: SealCheck| Some(it.region()).filter(|_| !it.finish());
        let cells = Vec::from_iter(self.cells.into_iter().filter_map(flipped));
        let has_rows = !self.rows.into_iter().all(RowCheck::finish);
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
        void_result()
    }
}

/// The end of a step whose result does not count, because of a fault of this machine.
pub(super) fn void_result() -> Failure {
    Failure { is_postponed: true, ..Failure::of_machine("this machine's hardware is faulty") }
}
