//! The old state as a module sees it: a ring of the planes near the one that is being worked on.
//!
//! A plane is copied in just before its first use, so it is still in the cache when it is read.

use std::ops::Range;

use stratus_grid::{Cells, Region};

use crate::wasm::prefetch::prefetch;
use crate::wasm::span::around;
use crate::{Input, Model, Reach};

/// How far ahead the old state is prefetched. The processor's own prefetcher stops at each page,
/// and does not follow the short rows that are cut from a neighbouring block.
const PREFETCH_ROWS: usize = 4;

fn length(range: &Range<i64>) -> usize {
    (range.end - range.start).max(0) as usize
}

/// Some of the input's cells, and what to add to their indices to place them in the window.
struct Piece<'a> {
    cells: &'a Cells,
    region: Region,
    offset: [i64; 3],
}

pub(super) struct PlaneRing<'a> {
    pieces: Vec<Piece<'a>>,
    span: [Range<i64>; 3],
    address: usize,
    cell_bytes: usize,
    depth: usize,
    /// How many planes beyond the one that is being triggered may be read.
    ahead: i64,
    next_plane: i64,
}

impl<'a> PlaneRing<'a> {
    /// The input must have passed `check_input`. A gap in its state would be read as whatever the
    /// previous step left in the memory.
    pub fn new(model: &Model, reach: Reach, input: &Input<'a>, address: usize) -> PlaneRing<'a> {
        let mut pieces = Vec::new();
        for image in input.grid.images(&input.region, reach.halo()) {
            pieces.extend(input.state.iter().filter_map(|cells| {
                let region = cells.region().intersect(&image.region)?;
                Some(Piece { cells, region, offset: image.offset })
            }));
        }
        let span = around(input.grid, &input.region, reach.halo());
        // Aggregating runs `emit` planes behind triggering.
        let [emit, read, neighbours] = [reach.emit, reach.read, reach.neighbours].map(|m| m[0]);
        let (behind, ahead) =
            (read.max(emit + neighbours), read.max(neighbours.saturating_sub(emit)));
        let depth = length(&span[0]).min((behind + 1 + ahead) as usize);
        let (cell_bytes, next_plane) = (model.state.bytes(), span[0].start);
        PlaneRing { pieces, span, address, cell_bytes, depth, ahead: ahead.into(), next_plane }
    }

    pub fn row_bytes(&self) -> usize {
        length(&self.span[2]) * self.cell_bytes
    }

    fn plane_bytes(&self) -> usize {
        length(&self.span[1]) * self.row_bytes()
    }

    /// The first address after the ring.
    pub fn end(&self) -> usize {
        self.address + self.depth * self.plane_bytes()
    }

    /// The addresses of all its cells.
    pub fn addresses(&self) -> Range<usize> {
        self.address..self.end()
    }

    /// The address that plane `z`'s cell at y = x = 0 would have.
    pub fn origin_of(&self, z: i64) -> i64 {
        let plane = self.address + z.rem_euclid(self.depth as i64) as usize * self.plane_bytes();
        plane as i64
            - self.span[1].start * self.row_bytes() as i64
            - self.span[2].start * self.cell_bytes as i64
    }

    /// Copies in what is needed once the sweep has come to plane `z`.
    pub fn advance(&mut self, z: i64, memory: &mut [u8]) {
        while self.next_plane <= z + self.ahead && self.next_plane < self.span[0].end {
            self.copy_plane(self.next_plane, memory);
            self.next_plane += 1;
        }
    }

    fn copy_plane(&self, z: i64, memory: &mut [u8]) {
        let (origin, row_bytes) = (self.origin_of(z), self.row_bytes());
        for &Piece { cells, mut region, offset } in &self.pieces {
            let source = z - offset[0];
            if !(region.low[0].into()..region.high[0].into()).contains(&source) {
                continue;
            }
            (region.low[0], region.high[0]) = (source as u32, source as u32 + 1);
            let [y, x] = [1, 2].map(|axis| i64::from(region.low[axis]) + offset[axis]);
            let first = (origin + y * row_bytes as i64 + x * self.cell_bytes as i64) as usize;
            let ahead_bytes = PREFETCH_ROWS * cells.region().extent()[2] as usize * self.cell_bytes;
            for (row, (_, run)) in cells.runs(region).enumerate() {
                prefetch(run.as_ptr().wrapping_add(ahead_bytes), run.len());
                memory[first + row * row_bytes..][..run.len()].copy_from_slice(run);
            }
        }
    }
}
