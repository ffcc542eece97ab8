//! Computes the diagnostics of a batch, or of any table, when a client asks for them.
//!
//! They are a pure function of the rows and of one state. This node fetches the batch, reads the
//! cells that its triggers can read as any reader would, and runs the trigger once for each row.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use stratus_grid::{Cell, Cells, Origin, Region, RowFormat};
use stratus_kernel::{BatchReach, Failure, Input, Observations, PhaseTimes};

use super::read::Effort;
use super::settings::{
    DIAGNOSED_TILES_AT_ONCE, MAX_CELLS_PER_DIAGNOSED_ROW, MAX_DIAGNOSED_TILE_BYTES,
    PROGRESS_TIMEOUT,
};
use super::{Gateway, lookup_or_sync, read};
use crate::ledger::{Assignment, Definition, Diagnosed, ParcelRef, Side};
use crate::request::ClientResult;
use crate::runtime::cancel_on;
use crate::transfer::Overlays;
use crate::{Error, Iteration, Ledger, MemoryUse, Priority, Requester, Response, SimId, recompute};

/// All that the computation needs from the ledger, copied at one moment.
struct Work {
    requester: Requester,
    sim: SimId,
    iteration: Iteration,
    on: Side,
    /// A batch's parcel.
    parcel: Option<ParcelRef>,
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
    of: Diagnosed,
    (iteration, on): (Iteration, Side),
) -> ClientResult {
    let plan = |ledger: &Ledger| {
        let simulation = ledger.simulation(sim)?;
        let (_, parcel) = simulation.diagnosed(&of, Some(iteration), on)?;
        let (definition, commit) = (&simulation.definition, on.commit(iteration));
        let rank = requester.priority_of_reading(definition);
        Ok(Work {
            requester: requester.clone(),
            sim,
            iteration,
            on,
            parcel: parcel.cloned(),
            definition: definition.clone(),
            priority: recompute::priority(ledger, definition, (sim, commit), Some(rank)),
            statistics: simulation.statistics_before(commit + 1),
            assignments: match on {
                Side::Background => simulation.assigned(iteration),
                Side::Analysis => Vec::new(),
            },
            overlays: Overlays::default(),
        })
    };
    let work = lookup_or_sync(cx, plan).await?;
    // Nobody holds the batch or the assignments once they have expired, so fetching would not end.
    let needs_inputs = work.parcel.is_some() || on == Side::Background;
    let has_expired = |ledger: &Ledger| {
        ledger.simulations.get(&sim).is_none_or(|it| needs_inputs && it.oldest() >= iteration)
    };
    match cancel_on(cx.when(has_expired), Box::pin(work.table(cx, &of))).await {
        Some(table) => table.map(Response::Cells),
        None => Err(plan(&cx.ledger()).err().unwrap_or_else(read::unreachable)),
    }
}

impl Work {
    async fn tiles(&self, cx: &Rc<Gateway>, of: &Diagnosed) -> Result<Vec<Tile>, Error> {
        let format = self.definition.row_format();
        let max_cells = MAX_DIAGNOSED_TILE_BYTES / self.definition.cell_bytes();
        let (ack, parcel) = match (of.clone(), self.parcel.clone()) {
            (Diagnosed::Batch(ack), parcel) => (ack, parcel.expect("a batch has a parcel")),
            (Diagnosed::Table(fields), _) => {
                let divide = move || {
                    let mut rows = Vec::new();
                    for (number, fields) in (0..).zip(fields.chunks_exact(format.field_bytes())) {
                        rows.extend(Origin::new(0, number).to_bytes().iter().chain(fields));
                    }
                    tiles(format, rows.chunks(format.row_bytes()), None, max_cells)
                };
                return Ok(cx.compute(self.priority, divide).await);
            }
        };
        let (sim, parcel) = ((self.sim, &*self.definition), (ack.cohort(), parcel));
        let fetch = recompute::fetch_parcel(&cx.recomputer, sim, parcel, self.priority);
        let parcel = cx.rt.timeout(PROGRESS_TIMEOUT, fetch).await.ok_or_else(read::unreachable)?;
        let no_room = || Error::Busy("no memory is free for this batch's rows; try again".into());
        let parcel = parcel.ok_or_else(no_room)?;
        let divide = move || {
            let own = parcel.rows().filter(|row| Origin::of(row).sequence() == ack.sequence);
            tiles(format, own, ack.reach, max_cells)
        };
        Ok(cx.compute(self.priority, divide).await)
    }

    /// For each row, its diagnosis without the origin. A dropped row has zeros.
    async fn table(&self, cx: &Rc<Gateway>, of: &Diagnosed) -> Result<Bytes, Error> {
        let (format, diagnosis_bytes) =
            (self.definition.row_format(), self.definition.model.diagnosis_bytes());
        let rows = of.rows(&self.definition);
        let (fetched, width) = (
            self.parcel.as_ref().map_or(rows, |it| it.rows as usize),
            diagnosis_bytes - Origin::BYTES,
        );
        // The rows are held as they were fetched, sorted and tiled, and diagnoses as made and placed.
        let bytes = 3 * fetched * format.row_bytes() + 2 * rows * diagnosis_bytes;
        if bytes as u64 > cx.pool.max_bytes(MemoryUse::Requests) {
            let message =
                "this batch's diagnostics do not fit in a node's memory; send smaller batches";
            return Err(Error::TooLarge(message.into()));
        }
        let _admission = cx.admit(bytes, None)?;
        let tiles = stream::iter(self.tiles(cx, of).await?).map(|tile| self.diagnose(cx, tile));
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
        let Work { sim, iteration, on, ref definition, .. } = *self;
        let kernel = cx.recomputer.kernels.get(sim, definition).await.map_err(failed)?;
        let (grid, statistics) = (definition.grid, self.statistics.clone());
        let read = async |part| {
            let reading = read::read(
                cx,
                &self.requester,
                (sim, on.commit(iteration)),
                part,
                None,
                Effort::Replay,
            );
            let Response::Cells(bytes) = reading.await? else {
                unreachable!("a replay gives cells")
            };
            Ok::<_, Error>(Cells::new(part, bytes))
        };
        let halo = definition.model.diagnosis_halo();
        let around = grid.surroundings(&region, halo);
        let mut state = try_join_all(around.into_iter().map(read)).await?;
        let overlay = self.overlays.apply(
            &cx.transfer,
            definition,
            &self.assignments,
            (region, halo, &mut state),
        );
        let _overlay =
            cx.rt.timeout(PROGRESS_TIMEOUT, overlay).await.ok_or_else(read::unreachable)?;
        let job = move || {
            let state = &state;
            let (grid, observations, statistics) = (&grid, &[rows], &statistics);
            let input =
                Input { grid, region, iteration, substep: 0, state, observations, statistics };
            let diagnoses = match on {
                Side::Background => kernel.diagnose(&input),
                Side::Analysis => kernel.diagnose_analysis(&input),
            };
            // The kernel's clock is reset, or the next step on this thread would be charged.
            (diagnoses, PhaseTimes::take()).0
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

/// Divides rows into tiles, none of which is large or mostly empty.
fn tiles<'a>(
    format: RowFormat,
    rows: impl Iterator<Item = &'a [u8]>,
    reach: Option<BatchReach>,
    max_cells: usize,
) -> Vec<Tile> {
    let placed = rows.filter_map(|row| Some((format.nearest(&row[Origin::BYTES..])?, row)));
    let (mut groups, mut tiles) = (vec![Vec::from_iter(placed)], Vec::new());
    while let Some(group) = groups.pop() {
        let cell = |&(low, _): &(Cell, _)| Region { low, high: low.map(|index| index + 1) };
        let Some(hull) = group.iter().map(cell).reduce(|a, b| a.hull(&b)) else { continue };
        if hull.volume() <= max_cells.min(group.len() * MAX_CELLS_PER_DIAGNOSED_ROW).max(1) {
            let rows = Vec::from_iter(group.iter().flat_map(|&(_, row)| row).copied());
            tiles.push((hull, Observations::sort(format, &[rows.into()]).with_reach(reach)));
            continue;
        }
        let axis = (0..3).max_by_key(|&axis| hull.extent()[axis]).expect("there are axes");
        let middle = hull.low[axis] + hull.extent()[axis] / 2;
        groups.extend(<[_; 2]>::from(group.into_iter().partition(|(cell, _)| cell[axis] < middle)));
    }
    tiles
}
