//! Divides the rows of a request for diagnostics, so that its memory does not depend on their number.
//!
//! Rows are taken a *part* at a time, and each part is divided into *tiles*, whose cells are read
//! together. A parcel is sorted by key, so its parts read different cells.

use std::rc::Rc;

use bytes::Bytes;
use stratus_grid::{Cell, Origin, Region};
use stratus_kernel::{BatchReach, Observations};

use super::settings::{
    DIAGNOSED_TILES_AT_ONCE, MAX_CELLS_PER_DIAGNOSED_ROW, MAX_DIAGNOSED_TILE_BYTES,
    MIN_DIAGNOSING_BYTES, MIN_HALOS_PER_TILE, PROGRESS_TIMEOUT, TILING_BYTES_PER_ROW,
};
use super::{Gateway, read};
use crate::ledger::{Ack, Definition, ParcelRef};
use crate::storage::{SLICE_BYTES, slice_at};
use crate::transfer::fetch_slice;
use crate::{Error, Ledger, Name};

/// Some observations, and the least box that holds their nearest cells.
pub(super) type Tile = (Region, Observations);

/// How much of a request is in memory at once.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    pub part_rows: usize,
    /// The most cells that one tile reads.
    tile_cells: usize,
    pub tiles_at_once: usize,
    /// The memory of all that. The answer is not included, since the HTTP server reserves it.
    pub bytes: usize,
}

/// The rows that have not been taken yet.
pub(super) struct Source {
    layout: Layout,
    /// The size of a row as it is stored.
    row_bytes: usize,
    rows: usize,
    taken_rows: usize,
    /// The next rows. The last may be incomplete.
    at_hand: Bytes,
}

#[derive(Clone, Copy)]
enum Layout {
    /// Rows with no origins.
    Table,
    /// A parcel's payload, in which the origins of this batch have its `position`.
    Parcel { name: Name, position: u64, batch: Ack },
}

/// Consecutive rows of a [`Source`].
pub(super) struct Part {
    layout: Layout,
    first_row: usize,
    rows: Bytes,
}

impl Sizes {
    /// Sizes that take about `room_bytes`, unless one row reads more cells than that allows.
    pub fn within(room_bytes: usize, definition: &Definition, source: &Source) -> Sizes {
        let room_bytes = room_bytes.max(MIN_DIAGNOSING_BYTES);
        // A row is held with its origin, in its tile and sorted. Its diagnosis is in a growing list.
        let row_bytes = 3 * definition.row_format().row_bytes()
            + 2 * definition.model.diagnosis_bytes()
            + TILING_BYTES_PER_ROW;
        let part_rows = (room_bytes / 4 * 3 / row_bytes).min(source.most_rows_at_hand()).max(1);

        // A cell is held as it arrived, and assembled.
        let cell_bytes = 2 * definition.cell_bytes();
        let room_cells = room_bytes / 4 / cell_bytes;
        let tile_cells = (room_cells / DIAGNOSED_TILES_AT_ONCE)
            .min(MAX_DIAGNOSED_TILE_BYTES / definition.cell_bytes())
            .max(MIN_HALOS_PER_TILE * read_cells(definition, [1; 3]))
            .min(definition.grid.whole().volume());
        let tiles_at_once = (room_cells / tile_cells).clamp(1, DIAGNOSED_TILES_AT_ONCE);
        let cells_bytes = tiles_at_once.min(part_rows) * tile_cells * cell_bytes;
        let bytes = source.buffer_bytes() + part_rows * row_bytes + cells_bytes;
        Sizes { part_rows, tile_cells, tiles_at_once, bytes }
    }
}

/// The most cells that the rows in a box of this `extent` read.
fn read_cells(definition: &Definition, extent: [u32; 3]) -> usize {
    let (halo, shape) = (definition.model.diagnosis_halo(), definition.grid.shape());
    let length = |axis: usize| extent[axis] as usize + 2 * halo[axis] as usize;
    (0..3).map(|axis| length(axis).min(shape[axis] as usize)).product()
}

impl Source {
    pub fn of_table(definition: &Definition, fields: Bytes) -> Source {
        let row_bytes = definition.row_format().field_bytes();
        let rows = fields.len() / row_bytes;
        Source { layout: Layout::Table, row_bytes, rows, taken_rows: 0, at_hand: fields }
    }

    pub fn of_batch(definition: &Definition, batch: Ack, parcel: &ParcelRef) -> Source {
        let position = parcel.sequences.iter().position(|&it| it == Some(batch.sequence));
        let position = position.expect("the parcel has the batch") as u64;
        Source {
            layout: Layout::Parcel { name: Name::Parcel(parcel.parcel), position, batch },
            row_bytes: definition.row_format().row_bytes(),
            rows: parcel.rows as usize,
            taken_rows: 0,
            at_hand: Bytes::new(),
        }
    }

    fn most_rows_at_hand(&self) -> usize {
        match self.layout {
            Layout::Table => self.rows,
            Layout::Parcel { .. } => self.rows.min(SLICE_BYTES as usize / self.row_bytes + 1),
        }
    }

    /// The memory of what is fetched. A table is in its upload's memory.
    fn buffer_bytes(&self) -> usize {
        match self.layout {
            Layout::Table => 0,
            Layout::Parcel { .. } => self.most_rows_at_hand() * self.row_bytes,
        }
    }

    /// The next part, of up to `most` rows.
    pub async fn next(&mut self, cx: &Rc<Gateway>, most: usize) -> Result<Option<Part>, Error> {
        let Source { layout, row_bytes, taken_rows: first_row, .. } = *self;
        if first_row == self.rows {
            return Ok(None);
        }
        if let Layout::Parcel { name, .. } = layout
            && self.at_hand.len() < row_bytes
        {
            let begun = std::mem::take(&mut self.at_hand).to_vec();
            let start = (first_row * row_bytes + begun.len()) as u64;
            let range = slice_at(start, (self.rows * row_bytes) as u64);
            let holders = |ledger: &Ledger| {
                let mut holders = ledger.holders(name);
                holders.sort_by_key(|&holder| Some(holder) != cx.id());
                holders
            };
            let fetch = fetch_slice(&cx.peers, holders, name, range);
            let slice =
                cx.rt.timeout(PROGRESS_TIMEOUT, fetch).await.ok_or_else(read::unreachable)?;
            self.at_hand = match begun.is_empty() {
                true => slice,
                false => cx.compute_urgent(move || [&begun, &slice[..]].concat().into()).await,
            };
        }
        let count = most.min(self.at_hand.len() / row_bytes);
        self.taken_rows += count;
        Ok(Some(Part { layout, first_row, rows: self.at_hand.split_to(count * row_bytes) }))
    }
}

impl Part {
    /// Divides the rows whose numbers are wanted into tiles, none of which is large or mostly empty.
    pub fn tiles(
        &self,
        definition: &Definition,
        sizes: Sizes,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Vec<Tile> {
        let (format, rows) = (definition.row_format(), self.with_origins(definition, is_wanted));
        let rows = rows.chunks_exact(format.row_bytes());
        let placed = rows.filter_map(|row| Some((format.nearest(&row[Origin::BYTES..])?, row)));
        let (mut groups, mut tiles) = (vec![Vec::from_iter(placed)], Vec::new());
        while let Some(group) = groups.pop() {
            let cell = |&(low, _): &(Cell, _)| Region { low, high: low.map(|index| index + 1) };
            let Some(hull) = group.iter().map(cell).reduce(|a, b| a.hull(&b)) else { continue };
            if read_cells(definition, hull.extent()) <= sizes.tile_cells
                && hull.volume() <= group.len() * MAX_CELLS_PER_DIAGNOSED_ROW
            {
                let rows = Vec::from_iter(group.iter().flat_map(|&(_, row)| row).copied());
                let rows = Observations::sort(format, &[rows.into()]);
                tiles.push((hull, rows.with_reach(self.reach())));
                continue;
            }
            let axis = (0..3).max_by_key(|&axis| hull.extent()[axis]).expect("there are axes");
            let middle = hull.low[axis] + hull.extent()[axis] / 2;
            let halves = group.into_iter().partition(|(cell, _)| cell[axis] < middle);
            groups.extend(<[_; 2]>::from(halves));
        }
        tiles
    }

    fn reach(&self) -> Option<BatchReach> {
        if let Layout::Parcel { batch, .. } = self.layout { batch.reach } else { None }
    }

    /// The wanted rows, as a step has them.
    fn with_origins(&self, definition: &Definition, is_wanted: impl Fn(usize) -> bool) -> Vec<u8> {
        let (format, mut rows) = (definition.row_format(), Vec::with_capacity(self.rows.len()));
        let mut add = |sequence, number: u32, fields| {
            if is_wanted(number as usize) {
                rows.extend_from_slice(&Origin::new(sequence, number).to_bytes());
                rows.extend_from_slice(fields);
            }
        };
        match self.layout {
            Layout::Table => (self.first_row as u32..)
                .zip(self.rows.chunks_exact(format.field_bytes()))
                .for_each(|(number, fields)| add(0, number, fields)),
            Layout::Parcel { position, batch, .. } => (self.rows.chunks_exact(format.row_bytes()))
                .filter(|row| Origin::of(row).sequence() == position)
                .for_each(|row| add(batch.sequence, Origin::of(row).row(), &row[Origin::BYTES..])),
        }
        rows
    }
}
