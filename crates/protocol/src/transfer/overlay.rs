//! Applies an iteration's assignments to the state that a step reads.
//!
//! Stored blocks and halos never contain assigned values. Every step replaces them in its own
//! input, so a step, a shard, a replay and a cone all read the same cells.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::lock::Mutex;
use stratus_grid::{Cells, Margin, Region, Schema};

use super::{Transfer, roomy_first};
use crate::in_flight::InFlight;
use crate::ledger::{Assignment, Definition, Fields};
use crate::message::{DataRequest, PeerResponse};
use crate::peers::fetch_one;
use crate::{Ledger, MemoryUse, Name, ParcelId, Reservation};

/// Steps share their copies if each reads more than this many times its own cells.
const MIN_SHARED_HALO_RATIO: usize = 4;
/// Only this many steps for each thread have their copies. Later steps then reuse that memory, which
/// costs far less than new pages.
const STEPS_PER_THREAD: u64 = 4;
/// Smaller steps count as this size, so that many of them wait for their pieces at once.
const MIN_STEP_BYTES: u64 = 8 << 20;

/// Gives the steps of one iteration, cone or request their assigned values, as memory allows.
#[derive(Default)]
pub(crate) struct Overlays {
    in_use: InFlight,
    /// The copies of steps whose halos are so wide that most of each is in the others. They are made
    /// one at a time.
    shared: Mutex<Vec<Rc<Overlaid>>>,
}

/// Some cells with `assignments` applied, and their memory.
struct Overlaid {
    assignments: Vec<Arc<Assignment>>,
    parts: Vec<Cells>,
    _memory: Reservation,
}

impl Overlays {
    /// Drops the shared copies, which may have been made from cells in which a bit had flipped.
    pub async fn forget(&self) {
        self.shared.lock().await.clear();
    }

    /// Replaces `state` by the cells within `halo` of `region`, with `assignments` applied in
    /// order. No run's claim covers that copy, so this first waits for its memory, and reserves it
    /// until the guard is dropped. One step may always go.
    pub async fn apply<'a>(
        &'a self,
        cx: &'a Rc<Transfer>,
        definition: &Definition,
        assignments: &[Arc<Assignment>],
        (region, halo, state): (Region, Margin, &mut Vec<Cells>),
    ) -> Option<impl Sized + use<'a>> {
        let widest = assignments.iter().map(|it| it.fields.bytes()).max()?;
        let (grid, cell_bytes) = (definition.grid, definition.cell_bytes());
        let volume = |regions: &[Region]| regions.iter().map(Region::volume).sum::<usize>();
        let most = || match cx.pool.is_overcommitted() {
            true => 0,
            false => cx.pool.max_bytes(MemoryUse::Loads).max(cx.pool.available_bytes() / 2),
        };
        let needed = grid.surroundings(&region, halo);
        let is_wide = volume(&needed) > MIN_SHARED_HALO_RATIO * region.volume();
        let mut shared = if is_wide { Some(self.shared.lock().await) } else { None };
        let overlaps =
            |part: &Cells| needed.iter().any(|it| it.intersect(&part.region()).is_some());
        let is_useful = |copy: &&Rc<Overlaid>| {
            let [own, wanted] =
                [&copy.assignments, assignments].map(|it| it.iter().map(Arc::as_ptr));
            own.eq(wanted) && copy.parts.iter().any(overlaps)
        };
        let mut copies =
            Vec::from_iter(shared.iter().flat_map(|it| it.iter()).filter(is_useful).cloned());
        let known = || copies.iter().flat_map(|it| &it.parts).map(Cells::region);
        let regions = Vec::from_iter(needed.iter().flat_map(|it| it.uncovered_by(known())));

        let bytes = (volume(&regions) * (cell_bytes + widest)) as u64;
        // What is kept for other steps takes at most half of the free memory.
        let kept = shared.iter().flat_map(|it| it.iter()).flat_map(|it| &it.parts);
        let kept_bytes = bytes + kept.map(|it| it.bytes().len() as u64).sum::<u64>();
        if let Some(shared) = shared.as_mut().filter(|_| kept_bytes > cx.pool.available_bytes()) {
            shared.clone_from(&copies);
        }
        let step_bytes = (volume(&needed) * (cell_bytes + widest)) as u64;
        let useful_bytes =
            step_bytes.max(MIN_STEP_BYTES) * STEPS_PER_THREAD * cx.config.threads as u64;
        let turn = self.in_use.enter(bytes, move || most().min(useful_bytes)).await;
        let mut memory = cx.pool.reservation(MemoryUse::Loads);
        memory.resize(bytes);
        cx.make_room();

        let (before, wanted) = (std::mem::take(state), regions.clone());
        let copy = move |region| Cells::assemble(region, cell_bytes, &before);
        let mut parts: Vec<_> =
            cx.compute_urgent(move || wanted.into_iter().map(copy).collect()).await;
        for assignment in assignments {
            let values = Box::pin(fetch_assigned(cx, definition, assignment, &regions)).await;
            let fields = assignment.fields.clone();
            let replace = move |cells| replace(cells, &fields, &values).sealed([0; 3]);
            parts = cx.compute_urgent(move || parts.into_iter().map(replace).collect()).await;
        }
        memory.resize((volume(&regions) * cell_bytes) as u64);
        let own = Rc::new(Overlaid { assignments: assignments.to_vec(), parts, _memory: memory });
        shared.iter_mut().for_each(|shared| shared.push(own.clone()));
        copies.push(own);
        *state =
            copies.iter().flat_map(|it| &it.parts).filter(|it| overlaps(it)).cloned().collect();
        Some((copies, turn))
    }
}

/// Replaces `fields` of `cells` by the values in those of `parts` that lie within them.
fn replace(cells: Cells, fields: &Fields, parts: &[Cells]) -> Cells {
    let (region, cell_bytes) = (cells.region(), cells.cell_bytes());
    let mut bytes = Vec::from(Bytes::from(cells));
    for part in parts.iter().filter(|part| region.encloses(&part.region())) {
        if fields.bytes() == cell_bytes {
            part.copy_into(region, &mut bytes);
            continue;
        }
        for (first, run) in part.runs(part.region()) {
            let cells = &mut bytes[region.index_of(first) * cell_bytes..];
            scatter(run, fields, cells.chunks_exact_mut(cell_bytes));
        }
    }
    Cells::new(region, bytes)
}

/// Fetches the values that `assignment` has in `regions`, however long that takes.
pub(crate) async fn fetch_assigned(
    cx: &Rc<Transfer>,
    definition: &Definition,
    Assignment { fields, pieces }: &Assignment,
    regions: &[Region],
) -> Vec<Cells> {
    let (grid, schema) = (definition.grid, fields.schema(definition));
    let mut wanted = BTreeMap::<usize, Vec<Region>>::new();
    for (position, part) in regions.iter().flat_map(|it| grid.overlaps(pieces, |p| p.0, it)) {
        wanted.entry(position).or_default().push(part);
    }
    let fetches = wanted.into_iter().map(|(position, boxes)| {
        let (block, parcel) = pieces[position];
        fetch_boxes(cx, parcel, grid.region(block), boxes, &schema)
    });
    join_all(fetches).await.concat()
}

/// Copies packed records of `fields` to their places in `cells`.
fn scatter<'a>(records: &[u8], fields: &Fields, cells: impl Iterator<Item = &'a mut [u8]>) {
    for (mut record, cell) in records.chunks_exact(fields.bytes()).zip(cells) {
        for span in &fields.0 {
            let values = record.split_off(..span.len()).expect("a record has all its fields");
            cell[span.clone()].copy_from_slice(values);
        }
    }
}

/// Fetches `boxes` of the piece that has the cells of `region`, however long that takes.
async fn fetch_boxes(
    cx: &Rc<Transfer>,
    parcel: ParcelId,
    region: Region,
    boxes: Vec<Region>,
    schema: &Schema,
) -> Vec<Cells> {
    let cell_bytes = schema.bytes();
    let sources = |ledger: &Ledger| {
        let mut holders = ledger.holders(Name::Parcel(parcel));
        holders.sort_by_key(|&holder| Some(holder) != cx.id());
        roomy_first(ledger, parcel, holders)
    };
    let size = boxes.iter().map(Region::volume).sum::<usize>() * cell_bytes;
    let accept = |response, mut body: Bytes| {
        (matches!(response, PeerResponse::Cells) && body.len() == size).then_some(())?;
        let cut = |&part: &Region| Cells::new(part, body.split_to(part.volume() * cell_bytes));
        Some(boxes.iter().map(cut).collect())
    };
    let want = || DataRequest::Assigned(parcel, (region, schema.clone()), boxes.clone());
    fetch_one(&cx.peers, sources, want, accept).await
}
