//! Computes a batch's diagnostics when a client asks for them.
//!
//! They are a pure function of the batch and of the commit before their iteration. This node fetches
//! the batch, reads the state around its observations as any reader would, and runs the trigger.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use stratus_grid::{Cell, Cells, Origin, Region, RowFormat};
use stratus_kernel::{Failure, Input, Observations, PhaseTimes};

use super::read::Effort;
use super::settings::{
    DIAGNOSED_TILES_AT_ONCE, MAX_CELLS_PER_DIAGNOSED_ROW, MAX_DIAGNOSED_TILE_BYTES,
    PROGRESS_TIMEOUT,
};
use super::{Gateway, lookup_or_sync, read};
use crate::ledger::{Ack, Assignment, Definition};
use crate::request::ClientResult;
use crate::runtime::cancel_on;
use crate::transfer::Overlays;
use crate::{
    Error, Iteration, Ledger, MemoryUse, ParcelId, Priority, Requester, Response, SimId, recompute,
};

/// All that the computation needs from the ledger, copied at one moment.
struct Work {
    requester: Requester,
    sim: SimId,
    iteration: Iteration,
    parcel: ParcelId,
    parcel_rows: usize,
    definition: Arc<Definition>,
    priority: Priority,
    statistics: Vec<f64>,
    assignments: Vec<Arc<Assignment>>,
    overlays: Overlays,
}

/// Some observations, and the least box that holds their nearest cells.
type Tile = (Region, Observations);

pub(super) async fn diagnose(
    cx: &Rc<Gateway>,
    requester: &Requester,
    sim: SimId,
    ack: Ack,
    iteration: Iteration,
) -> ClientResult {
    let plan = |ledger: &Ledger| {
        let simulation = ledger.simulation(sim)?;
        let (_, parcel) = simulation.diagnosed(&ack, Some(iteration))?;
        let definition = &simulation.definition;
        let rank = requester.priority_of_reading(definition);
        Ok(Work {
            requester: requester.clone(),
            sim,
            iteration,
            parcel,
            parcel_rows: ledger.parcels[&parcel].rows as usize,
            definition: definition.clone(),
            priority: recompute::priority(ledger, definition, (sim, iteration - 1), Some(rank)),
            statistics: simulation.statistics_before(iteration),
            assignments: simulation.assigned(iteration),
            overlays: Overlays::default(),
        })
    };
    let work = lookup_or_sync(cx, plan).await?;
    // Nobody holds the batch or the assignments once they have expired, so fetching would not end.
    let has_expired =
        |ledger: &Ledger| ledger.simulations.get(&sim).is_none_or(|it| it.oldest() >= iteration);
    match cancel_on(cx.when(has_expired), Box::pin(work.table(cx, ack))).await {
        Some(table) => table.map(Response::Cells),
        None => Err(plan(&cx.ledger()).err().unwrap_or_else(read::unreachable)),
    }
}

impl Work {
    /// For each row of the batch, its diagnosis without the origin. A dropped row has zeros.
    async fn table(&self, cx: &Rc<Gateway>, ack: Ack) -> Result<Bytes, Error> {
        let (format, diagnosis_bytes) =
            (self.definition.row_format(), self.definition.model.diagnosis_bytes());
        let (rows, width) = ((ack.rows + ack.dropped) as usize, diagnosis_bytes - Origin::BYTES);
        // The rows are held as they were fetched, sorted and tiled, and diagnoses as made and placed.
        let bytes = 3 * self.parcel_rows * format.row_bytes() + 2 * rows * diagnosis_bytes;
        if bytes as u64 > cx.pool.max_bytes(MemoryUse::Requests) {
            let message =
                "this batch's diagnostics do not fit in a node's memory; send smaller batches";
            return Err(Error::TooLarge(message.into()));
        }
        let _admission = cx.admit(bytes, None)?;
        let (sim, parcel) = ((self.sim, &*self.definition), (ack.cohort(), self.parcel));
        let fetch = recompute::fetch_parcel(&cx.recomputer, sim, parcel, self.priority);
        let parcel = cx.rt.timeout(PROGRESS_TIMEOUT, fetch).await.ok_or_else(read::unreachable)?;
        let no_room = || Error::Busy("no memory is free for this batch's rows; try again".into());
        let parcel = parcel.ok_or_else(no_room)?;
        let max_cells = MAX_DIAGNOSED_TILE_BYTES / self.definition.cell_bytes();
        let tiles =
            cx.compute(self.priority, move || tiles(format, &parcel, ack.sequence, max_cells));
        let tiles = stream::iter(tiles.await).map(|tile| self.diagnose(cx, tile));
        let (mut tiles, mut parts) = (tiles.buffered(DIAGNOSED_TILES_AT_ONCE), Vec::new());
        while let Some(part) = tiles.next().await {
            parts.push(part?);
        }
        let place = move || {
            let mut table = vec![0; rows * width];
            for diagnosis in parts.iter().flat_map(|part| part.chunks_exact(diagnosis_bytes)) {
                let row = Origin::of(diagnosis).row() as usize;
                table[row * width..][..width].copy_from_slice(&diagnosis[Origin::BYTES..]);
            }
            table.into()
        };
        Ok(cx.compute(self.priority, place).await)
    }

    async fn diagnose(&self, cx: &Rc<Gateway>, (region, rows): Tile) -> Result<Vec<u8>, Error> {
        let Work { sim, iteration, ref definition, .. } = *self;
        let kernel = cx.recomputer.kernels.get(sim, definition).await.map_err(failed)?;
        let (grid, statistics) = (definition.grid, self.statistics.clone());
        let read = async |part| {
            let reading =
                read::read(cx, &self.requester, (sim, iteration - 1), part, None, Effort::Replay);
            let Response::Cells(bytes) = reading.await? else {
                unreachable!("a replay gives cells")
            };
            Ok::<_, Error>(Cells::new(part, bytes))
        };
        let around = grid.surroundings(&region, definition.model.reach.halo());
        let mut state = try_join_all(around.into_iter().map(read)).await?;
        let overlay =
            self.overlays.apply(&cx.transfer, definition, &self.assignments, (region, &mut state));
        let _overlay =
            cx.rt.timeout(PROGRESS_TIMEOUT, overlay).await.ok_or_else(read::unreachable)?;
        let job = move || {
            let state = &state;
            let (grid, observations, statistics) = (&grid, &[rows], &statistics);
            let input =
                Input { grid, region, iteration, substep: 0, state, observations, statistics };
            // The kernel's clock is reset, or the next step on this thread would be charged.
            (kernel.diagnose(&input), PhaseTimes::take()).0
        };
        cx.compute(self.priority, job).await.map_err(failed)
    }
}

fn failed(failure: Failure) -> Error {
    match failure.certain {
        true => Error::Failed(format!("the diagnostics cannot be computed: {failure}")),
        false => Error::Busy(failure.message),
    }
}

/// Divides one batch of a parcel into tiles, none of which is large or mostly empty.
fn tiles(format: RowFormat, parcel: &Observations, sequence: u64, max_cells: usize) -> Vec<Tile> {
    let own = parcel.rows().filter(|row| Origin::of(row).sequence() == sequence);
    let placed = own.filter_map(|row| Some((format.nearest(&row[Origin::BYTES..])?, row)));
    let (mut groups, mut tiles) = (vec![Vec::from_iter(placed)], Vec::new());
    while let Some(group) = groups.pop() {
        let cell = |&(low, _): &(Cell, _)| Region { low, high: low.map(|index| index + 1) };
        let Some(hull) = group.iter().map(cell).reduce(|a, b| a.hull(&b)) else { continue };
        if hull.volume() <= max_cells.min(group.len() * MAX_CELLS_PER_DIAGNOSED_ROW).max(1) {
            let rows = Vec::from_iter(group.iter().flat_map(|&(_, row)| row).copied());
            tiles.push((hull, Observations::sort(format, &[rows.into()])));
            continue;
        }
        let axis = (0..3).max_by_key(|&axis| hull.extent()[axis]).expect("there are axes");
        let middle = hull.low[axis] + hull.extent()[axis] / 2;
        groups.extend(<[_; 2]>::from(group.into_iter().partition(|(cell, _)| cell[axis] < middle)));
    }
    tiles
}
