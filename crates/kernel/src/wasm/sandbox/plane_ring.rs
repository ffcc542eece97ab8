//! The old state as a module sees it: a ring of the planes near the one that is being worked on.
//!
//! A plane is copied in just before its first use, so it is still in the cache when it is read.
//! Where an aggregate can read beyond an edge of the grid, a plane repeats the cells of that edge.

use std::ops::Range;

use stratus_grid::Region;

use crate::wasm::span::{Piece, around, pieces};
use crate::{Input, Model, Reach};

fn length(range: &Range<i64>) -> usize {
    (range.end - range.start).max(0) as usize
}

pub(super) struct PlaneRing<'a> {
    pieces: Vec<Piece<'a>>,
    /// The indices that the ring has room for, and those of them that are on the grid.
    span: [Range<i64>; 3],
    known: [Range<i64>; 3],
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
        let (pieces, known) =
            (pieces(input, reach.halo()), around(input.grid, &input.region, reach.halo()));
        let mut span = known.clone();
        for axis in 1..3 {
            let (Region { low, high }, margin) = (input.region, i64::from(reach.neighbours[axis]));
            let Range { start, end } = known[axis];
            span[axis] =
                start.min(i64::from(low[axis]) - margin)..end.max(i64::from(high[axis]) + margin);
        }
        // Aggregating runs `emit` planes behind triggering.
        let [emit, read, neighbours] = [reach.emit, reach.read, reach.neighbours].map(|m| m[0]);
        let (behind, ahead) =
            (read.max(emit + neighbours), read.max(neighbours.saturating_sub(emit)));
        let depth = length(&span[0]).min((behind + 1 + ahead) as usize);
        let (cell_bytes, next_plane) = (model.state.bytes(), span[0].start);
        PlaneRing {
            pieces,
            span,
            known,
            address,
            cell_bytes,
            depth,
            ahead: ahead.into(),
            next_plane,
        }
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

    /// The address that plane `z`'s cell at y = x = 0 would have.
    pub fn origin_of(&self, z: i64) -> i64 {
        let z = z.clamp(self.span[0].start, self.span[0].end - 1);
        let plane = self.address + z.rem_euclid(self.depth as i64) as usize * self.plane_bytes();
        plane as i64
            - self.span[1].start * self.row_bytes() as i64
            - self.span[2].start * self.cell_bytes as i64
    }

    /// What to add to a plane's origin for the cell at `y` and `x`.
    pub fn offset_of(&self, [y, x]: [i64; 2]) -> i64 {
        y * self.row_bytes() as i64 + x * self.cell_bytes as i64
    }

    /// The address of the cell at `y` and `x` in each plane within `reach` of `z`.
    pub fn table(&self, [z, y, x]: [i64; 3], reach: u32) -> impl Iterator<Item = i64> {
        let offset = self.offset_of([y, x]);
        (z - i64::from(reach)..=z + i64::from(reach)).map(move |z| self.origin_of(z) + offset)
    }

    /// Copies in what is needed once the sweep has come to plane `z`.
    pub fn advance(&mut self, z: i64, memory: &mut [u8]) {
        let end = self.span[0].end.min(z + self.ahead + 1);
        self.next_plane = self.next_plane.max(end - self.depth as i64);
        while self.next_plane < end {
            self.copy_plane(self.next_plane, memory);
            self.repeat_edges(self.next_plane, memory);
            self.next_plane += 1;
        }
    }

    fn repeat_edges(&self, z: i64, memory: &mut [u8]) {
        let at = |y, x| (self.origin_of(z) + self.offset_of([y, x])) as usize;
        let beyond = |axis: usize| {
            let (Range { start, end }, span) = (self.known[axis].clone(), &self.span[axis]);
            (span.start..start)
                .map(move |it| (it, start))
                .chain((end..span.end).map(move |it| (it, end - 1)))
        };
        for (x, edge) in beyond(2) {
            for y in self.known[1].clone() {
                memory.copy_within(at(y, edge)..at(y, edge + 1), at(y, x));
            }
        }
        let Range { start, end } = self.span[2];
        for (y, edge) in beyond(1) {
            memory.copy_within(at(edge, start)..at(edge, end), at(y, start));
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
            for (row, (_, run)) in cells.runs(region).enumerate() {
                memory[first + row * row_bytes..][..run.len()].copy_from_slice(run);
            }
        }
    }
}
