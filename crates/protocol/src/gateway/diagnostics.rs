//! Computes the diagnostics of a batch, or of any table, when a client asks for them.
//!
//! They are a pure function of the rows and of one state. This node fetches the batch, reads the
//! cells that its triggers can read as any reader would, and runs the trigger once for each row.
//!
//! A request reserves all its memory once, so it never waits for memory that it holds itself.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_grid::{Cells, Origin};
use stratus_kernel::{Failure, Input, PhaseTimes};

use super::diagnosed_rows::{Sizes, Source, Tile};
use super::read::Effort;
use super::settings::PROGRESS_TIMEOUT;
use super::{Gateway, lookup_or_sync, read};
use crate::ledger::{Assignment, Definition, Diagnosed, ParcelRef, Side, lone_run_bytes};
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

pub(super) async fn diagnose(
    cx: &Rc<Gateway>,
    requester: &Requester,
    sim: SimId,
    (of, rows): (Diagnosed, Range<usize>),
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
    match cancel_on(cx.when(has_expired), Box::pin(work.table(cx, &of, rows))).await {
        Some(table) => table.map(Response::Cells),
        None => Err(plan(&cx.ledger()).err().unwrap_or_else(read::unreachable)),
    }
}

impl Work {
    /// For each of `rows`, its diagnosis without the origin. A dropped row has zeros.
    async fn table(
        &self,
        cx: &Rc<Gateway>,
        of: &Diagnosed,
        rows: Range<usize>,
    ) -> Result<Bytes, Error> {
        let mut source = match (of, &self.parcel) {
            (Diagnosed::Table(fields), _) => Source::of_table(&self.definition, fields.clone()),
            (&Diagnosed::Batch(batch), parcel) => {
                let parcel = parcel.as_ref().expect("a batch has a parcel");
                Source::of_batch(&self.definition, batch, parcel)
            }
        };
        let sizes = self.sizes(cx, &source)?;
        let _admission = cx.admit(sizes.bytes, None)?;
        let (first, end) = (rows.start, rows.end.min(of.rows(&self.definition)));
        let diagnosis_bytes = self.definition.model.diagnosis_bytes();
        let width = diagnosis_bytes - Origin::BYTES;
        let mut table = vec![0; (first..end).len() * width];
        while let Some(part) = source.next(cx, sizes.part_rows).await? {
            let definition = self.definition.clone();
            let is_triggered = move |row| first == 0 || (first..end).contains(&row);
            let divide = move || part.tiles(&definition, sizes, is_triggered);
            let tiles = stream::iter(cx.compute(self.priority, divide).await);
            let tiles = tiles.map(|tile| self.diagnose(cx, tile)).buffered(sizes.tiles_at_once);
            let made: Vec<Vec<u8>> = tiles.try_collect().await?;
            let place = move || {
                for diagnosis in made.iter().flat_map(|it| it.chunks_exact(diagnosis_bytes)) {
                    let row = Origin::of(diagnosis).row() as usize;
                    if (first..end).contains(&row) {
                        let place = &mut table[(row - first) * width..][..width];
                        place.copy_from_slice(&diagnosis[Origin::BYTES..]);
                    }
                }
                table
            };
            table = cx.compute(self.priority, place).await;
        }
        Ok(table.into())
    }

    /// Sizes that leave half of the share for requests to others, or an error if none could fit.
    fn sizes(&self, cx: &Gateway, source: &Source) -> Result<Sizes, Error> {
        let room_bytes = cx.pool.max_bytes(MemoryUse::Requests) as usize / 2;
        let sizes = Sizes::within(room_bytes, &self.definition, source);
        let most = lone_run_bytes(cx.pool.limit_bytes());
        if sizes.bytes as u64 <= most {
            return Ok(sizes);
        }
        Err(Error::TooLarge(format!(
            "the cells that this model's trigger can read take {} MiB, and this node has {} MiB for \
             all its work; ask a node with more memory",
            sizes.bytes >> 20,
            most >> 20
        )))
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
                Effort::Reserved,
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
        false if failure.is_of_machine => {
            Error::Unavailable(format!("{failure}; ask another node"))
        }
        false => Error::Busy(failure.message),
    }
}
