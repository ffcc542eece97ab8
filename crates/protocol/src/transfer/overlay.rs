//! Applies an iteration's assignments to the state that a step reads.
//!
//! Stored blocks and halos never contain assigned values. Every step replaces them in its own
//! input, so a step, a shard, a replay and a cone all read the same cells.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_grid::{Cells, Grid, Region};

use super::Transfer;
use crate::ledger::{Assignment, Definition, Fields};
use crate::message::{DataRequest, PeerResponse};
use crate::peers::fetch_one;
use crate::{Ledger, MemoryUse, Name, ParcelId, Reservation};

/// The assigned values that one step reads.
pub(crate) struct Overlay {
    /// The cells that the step reads, as disjoint boxes.
    regions: Vec<Region>,
    /// Each assignment's fields and values, in the order in which they are applied.
    layers: Vec<(Fields, Vec<Cells>)>,
    _memory: Reservation,
}

impl Overlay {
    /// Fetches what the step of `region` reads of `assignments`. `None` if there are none.
    pub async fn fetch(
        cx: &Rc<Transfer>,
        definition: &Definition,
        assignments: &[Arc<Assignment>],
        region: Region,
    ) -> Option<Overlay> {
        (!assignments.is_empty()).then_some(())?;
        let grid = definition.grid;
        let regions = grid.surroundings(&region, definition.model.reach.halo());
        let cells: usize = regions.iter().map(Region::volume).sum();
        let mut memory = cx.pool.reservation(MemoryUse::States);
        memory.resize(assignments.iter().map(|it| (cells * it.fields.bytes()) as u64).sum());
        let mut layers = Vec::new();
        for assignment in assignments {
            let parts = Box::pin(fetch_assigned(cx, grid, assignment, &regions)).await;
            layers.push((assignment.fields.clone(), parts));
        }
        Some(Overlay { regions, layers, _memory: memory })
    }

    /// The cells of `state` that the step reads, with the assigned fields replaced.
    pub fn apply(self, state: &[Cells]) -> Vec<Cells> {
        let cell_bytes = state[0].cell_bytes();
        let replace = |&region: &Region| {
            let mut bytes = Vec::from(Bytes::from(Cells::assemble(region, cell_bytes, state)));
            for (fields, parts) in &self.layers {
                for part in parts.iter().filter(|part| region.encloses(&part.region())) {
                    for (first, run) in part.runs(part.region()) {
                        let cells = &mut bytes[region.index_of(first) * cell_bytes..];
                        scatter(run, fields, cells.chunks_exact_mut(cell_bytes));
                    }
                }
            }
            Cells::new(region, bytes)
        };
        self.regions.iter().map(replace).collect()
    }
}

/// Fetches the values that `assignment` has in `regions`, however long that takes.
pub(crate) async fn fetch_assigned(
    cx: &Rc<Transfer>,
    grid: Grid,
    Assignment { fields, pieces }: &Assignment,
    regions: &[Region],
) -> Vec<Cells> {
    let mut wanted = BTreeMap::<usize, Vec<Region>>::new();
    for (position, part) in regions.iter().flat_map(|it| grid.overlaps(pieces, |p| p.0, it)) {
        wanted.entry(position).or_default().push(part);
    }
    let fetches = wanted.into_iter().map(|(position, boxes)| {
        let (block, parcel) = pieces[position];
        fetch_boxes(cx, parcel, grid.region(block), boxes, fields.bytes())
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
    cell_bytes: usize,
) -> Vec<Cells> {
    let sources = |ledger: &Ledger| {
        let mut holders = ledger.holders(Name::Parcel(parcel));
        holders.sort_by_key(|&holder| Some(holder) != cx.id());
        holders
    };
    let size = boxes.iter().map(Region::volume).sum::<usize>() * cell_bytes;
    let accept = |response, mut body: Bytes| {
        (matches!(response, PeerResponse::Cells) && body.len() == size).then_some(())?;
        let cut = |&part: &Region| Cells::new(part, body.split_to(part.volume() * cell_bytes));
        Some(boxes.iter().map(cut).collect())
    };
    fetch_one(&cx.peers, sources, || DataRequest::Assigned(parcel, region, boxes.clone()), accept)
        .await
}
