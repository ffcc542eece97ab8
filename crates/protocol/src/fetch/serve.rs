//! Answers other nodes' questions about values.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_grid::{Block, Cells, Region};

use super::halo::Exchange;
use crate::context::Cx;
use crate::ledger::Definition;
use crate::message::{Answer, Area, HaloBox, Share, Want};
use crate::recompute;
use crate::runtime::unless;
use crate::shelf::{self, Label};
use crate::{BlockId, Index, Iteration, Name, ParcelId, RunId, SimId, StateId, archive};

/// A question is sent back after this long, so that none is held for a node that has vanished.
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer, since asking again begins the work again.
const RECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(600);

type Served = Option<(Answer, Bytes)>;

pub(crate) async fn serve(cx: &Cx, index: Index, want: Want, body: Bytes) -> (Answer, Bytes) {
    let timeout = match want {
        Want::Recompute(_) | Want::Rebuild(_) => RECOMPUTATION_TIMEOUT,
        _ => PATIENCE,
    };
    let serving = async {
        cx.joined().await;
        match want {
            Want::Cells { state, boxes, field } => cells(cx, index, state, &boxes, field).await,
            Want::Halos(run, state, boxes) => halos(cx, index, run, state, &boxes).await,
            Want::Totals(id, share) => {
                let look = || async move { attempt(cx, id, share) };
                await_value(cx, index, Name::Block(id), look).await
            }
            Want::Copy(name, most_history) => copy(cx, index, name, most_history).await,
            Want::Rows { sim, first, parcels, areas } => {
                cx.when(|ledger| ledger.index >= index || started(ledger, sim) >= first).await;
                rows(cx, sim, first, &parcels, areas).await
            }
            Want::Outline { sim, parcel, count } => outline(cx, index, sim, parcel, count).await,
            Want::Lookup(file, pages) => {
                Some((Answer::Found(archive::serve_lookup(cx, file, pages).await?), Bytes::new()))
            }
            Want::Inventory(state, floor) => {
                Some((recompute::serve_inventory(cx, state, floor)?, Bytes::new()))
            }
            Want::Boxes { newest, first, boxes } => {
                recompute::serve_boxes(cx, newest, first, boxes).await
            }
            Want::Recompute(request) => {
                cx.when(|ledger| ledger.index >= index).await;
                recompute::serve(cx, &request).await
            }
            Want::Rebuild(state) => {
                cx.when(|ledger| ledger.index >= index).await;
                recompute::rebuild(cx, state).await.map(|()| (Answer::Rebuilt, Bytes::new()))
            }
            Want::Keep(name, label) => keep(cx, index, name, label, body).await,
        }
    };
    match cx.rt.within(timeout, serving).await {
        Some(served) => served.unwrap_or((Answer::Missing, Bytes::new())),
        None => (Answer::Later, Bytes::new()),
    }
}

/// Looks for a value whenever something happens to it, for as long as it may yet be computed.
/// `index` is the ledger by which somebody expects it here.
pub(crate) async fn await_value<T, F: Future<Output = Option<T>>>(
    cx: &Cx,
    index: Index,
    name: Name,
    look: impl Fn() -> F,
) -> Option<T> {
    loop {
        let (touched, seen) = (cx.shelf.next(name), cx.ledger().index);
        let was_open = cx.ledger().is_coming(name);
        if let Some(value) = look().await {
            return Some(value);
        }
        if was_open {
            // The shelf also says when an iteration is no longer open.
            touched.await;
        } else if seen < index {
            // Having caught up may itself make the value readable, so that too is worth a look.
            unless(cx.when(|ledger| ledger.index >= index), touched).await;
        } else if !cx.ledger().is_coming(name) {
            return None;
        }
    }
}

/// `part` of `cells`: whole cells, or one field of each.
pub(crate) fn cut(cells: &Cells, part: Region, of: &Definition, field: Option<usize>) -> Cells {
    let mut bytes = Vec::new();
    append(cells, part, of, field, &mut bytes);
    Cells::new(part, bytes)
}

/// Appends `part` of `cells` to `out`: whole cells, or one field of each.
fn append(
    cells: &Cells,
    part: Region,
    definition: &Definition,
    field: Option<usize>,
    out: &mut Vec<u8>,
) {
    fn column<const N: usize>(cells: &Cells, part: Region, offset: usize, out: &mut Vec<u8>) {
        for (_, run) in cells.runs(part) {
            for cell in run.chunks_exact(cells.cell_bytes()) {
                out.extend_from_slice(&cell[offset..offset + N]);
            }
        }
    }
    match field.and_then(|field| definition.model.state.offsets().nth(field)) {
        None => cells.append_to(part, out),
        Some((field, offset)) if field.dtype.bytes() == 4 => column::<4>(cells, part, offset, out),
        Some((_, offset)) => column::<8>(cells, part, offset, out),
    }
}

/// The whole block that each box is in.
async fn blocks(
    cx: &Cx,
    index: Index,
    state: StateId,
    boxes: impl Iterator<Item = (Block, Region)>,
) -> Option<Vec<Cells>> {
    let whole = async |(block, part): (Block, Region)| {
        let id = state.block(block);
        let cells = await_value(cx, index, Name::Block(id), || shelf::cells(cx, id)).await?;
        (!part.is_empty() && cells.region().encloses(&part)).then_some(cells)
    };
    join_all(boxes.map(whole)).await.into_iter().collect()
}

async fn cells(
    cx: &Cx,
    index: Index,
    state: StateId,
    boxes: &[(Block, Region)],
    field: Option<usize>,
) -> Served {
    let blocks = blocks(cx, index, state, boxes.iter().copied()).await?;
    let definition = cx.ledger().definition_of(state)?;
    let parts = || blocks.iter().zip(boxes).map(|(cells, &(_, part))| (cells, part));
    let mut body =
        Vec::with_capacity(parts().map(|(c, part)| part.volume() * c.cell_bytes()).sum());
    parts().for_each(|(cells, part)| append(cells, part, &definition, field, &mut body));
    Some((Answer::Cells, body.into()))
}

async fn halos(cx: &Cx, index: Index, run: RunId, state: StateId, boxes: &[HaloBox]) -> Served {
    let blocks = blocks(cx, index, state, boxes.iter().map(|it| (it.block, it.region))).await?;
    let definition = cx.ledger().definition_of(state)?;
    Some(Exchange { cx, definition: &definition, run, state }.answer(boxes, &blocks))
}

fn attempt(cx: &Cx, id: BlockId, share: Share) -> Served {
    let attempt = cx.shelf.attempts.borrow().get(&(id, share))?.clone();
    Some((attempt.map_or_else(Answer::Failed, Answer::Totals), Bytes::new()))
}

async fn copy(cx: &Cx, index: Index, name: Name, most_history: u8) -> Served {
    let look = || async move {
        match (shelf::copy(cx, name, most_history).await, name) {
            (Some((label, payload)), _) => Some((Answer::Copy(label), payload)),
            (None, Name::Block(id)) => attempt(cx, id, Share::ALL),
            (None, Name::Parcel(_) | Name::Page(..)) => None,
        }
    };
    await_value(cx, index, name, look).await
}

fn started(ledger: &crate::Ledger, sim: SimId) -> Iteration {
    ledger.simulations.get(&sim).map_or(0, |sim| sim.started)
}

async fn rows(
    cx: &Cx,
    sim: SimId,
    first: Iteration,
    parcels: &[ParcelId],
    areas: Vec<Area>,
) -> Served {
    let (definition, portions) = {
        let ledger = cx.ledger();
        let sim = ledger.simulations.get(&sim)?;
        let asked: std::collections::BTreeSet<_> = parcels.iter().collect();
        let portions = sim.cohorts.get(&first)?.iter().filter(|p| asked.contains(&p.parcel));
        (sim.definition.clone(), portions.cloned().collect::<Vec<_>>())
    };
    (portions.len() == parcels.len() && areas.iter().all(|area| area.share.of > 0)).then_some(())?;
    let loaded = join_all(portions.iter().map(|p| shelf::parcel(cx, p.parcel, &definition))).await;
    let loaded: Vec<_> = loaded.into_iter().collect::<Option<_>>()?;
    let select = move || {
        let (grid, mut sizes, mut body) = (definition.grid, Vec::new(), Vec::new());
        for Area { block, share } in areas {
            let before = body.len();
            for region in grid.surroundings(&grid.region(block), definition.model.reach.emit) {
                for (rows, portion) in loaded.iter().zip(&portions) {
                    rows.select(&region, share, &portion.sequences, &mut body);
                }
            }
            sizes.push(body.len() - before);
        }
        (Answer::Rows(sizes), body.into())
    };
    Some(cx.urgently(select).await)
}

async fn outline(cx: &Cx, index: Index, sim: SimId, parcel: ParcelId, count: usize) -> Served {
    cx.when(|ledger| ledger.index >= index || ledger.parcels.contains_key(&parcel)).await;
    let definition = cx.ledger().simulations.get(&sim)?.definition.clone();
    let rows = shelf::parcel(cx, parcel, &definition).await?;
    Some((Answer::Outline(rows.outline(count, Name::Parcel(parcel).scatter())), Bytes::new()))
}

async fn keep(cx: &Cx, index: Index, name: Name, label: Label, payload: Bytes) -> Served {
    if let Name::Block(id) = name {
        // A ledger that has not heard of the simulation would release the piece at once.
        cx.when(|ledger| ledger.index >= index || ledger.simulations.contains_key(&id.sim)).await;
    }
    cx.meter.count(|counters| counters.copy_bytes += payload.len() as u64);
    shelf::store_upload(cx, name, label, payload).await;
    shelf::flushed(cx, name).await?;
    Some((Answer::Kept(cx.me.get()?), Bytes::new()))
}
