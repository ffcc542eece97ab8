//! The fields that a stencil reads in other cells, unpacked into a ring buffer of rows.
//!
//! Rows are numbered in C order over the region and its margin. So the rows that one row of cells
//! reads lie at constant distances from it, and the ring holds just the span of those distances.

use std::collections::BTreeSet;
use std::ops::Range;

use stratus_grid::{Dtype, Schema};

use super::super::column::Column;
use super::super::graph::{Graph, Node, Source};
use super::super::program::Program;
use super::super::rows::Access;
use super::super::simd::Simd;
use crate::Input;
use crate::wasm::prefetch::prefetch;
use crate::wasm::span::{Piece, around, pieces};

const LINE_BYTES: usize = 64;

/// What a formula reads from its window.
pub(super) struct Reads {
    /// The fields in the window, and the size of a cell.
    fields: Vec<usize>,
    cell_bytes: usize,
    /// Each of the formula's rows: its offsets along z and y, and its field's place in `fields`.
    rows: Vec<([i64; 2], usize)>,
    margin: [i64; 3],
    /// The type of every lane.
    dtype: Dtype,
    /// Copies each field from row 0 to one of the following rows.
    unpack: Program,
}

impl Reads {
    /// Takes each field and offset that a formula reads. `None` if it needs no window.
    pub fn new(state: &Schema, reads: Vec<(usize, [i64; 3])>) -> Result<Option<Reads>, String> {
        let fields = BTreeSet::from_iter(reads.iter().filter(|it| it.1 != [0; 3]).map(|it| it.0));
        let (fields, item_bytes) = (Vec::from_iter(fields), state.bytes());
        let row =
            |&(field, [z, y, _]): &(_, [_; 3])| Some(([z, y], fields.binary_search(&field).ok()?));
        let rows = Vec::from_iter(BTreeSet::from_iter(reads.iter().filter_map(row)));
        let most = |axis: usize| reads.iter().map(|it| it.1[axis].abs()).max().unwrap_or(0);
        if fields.is_empty() {
            return Ok(None);
        }

        // Widening a float32 at each use costs less than a window of twice the size.
        let is_narrow = fields.iter().all(|&it| state.0[it].dtype == Dtype::F4);
        let dtype = if is_narrow { Dtype::F4 } else { Dtype::I8 };
        let (mut graph, offsets) = (Graph::new([].into()), Vec::from_iter(state.offsets()));
        let results = Vec::from_iter(fields.iter().zip(1..).map(|(&field, row)| {
            (graph.add(Node::Input(Source::Cell(field))), Access::whole(row, dtype))
        }));
        let access = |source: Source| {
            let (field, offset) = offsets[source.field().expect("it reads only fields").0];
            Access { row: 0, item_bytes, offset, dtype: field.dtype }
        };
        let unpack = Program::for_rows(&graph, access, &results, None, &[])?;
        Ok(Some(Reads {
            fields,
            cell_bytes: item_bytes,
            rows,
            margin: [0, 1, 2].map(most),
            dtype,
            unpack,
        }))
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Where a field of the cell at an offset is, if the window has it. Its rows start at `first_row`.
    pub fn access(&self, first_row: usize, field: usize, [z, y, x]: [i64; 3]) -> Option<Access> {
        let row =
            self.rows.binary_search(&([z, y], self.fields.binary_search(&field).ok()?)).ok()?;
        let offset = self.dtype.bytes() * (self.margin[2] + x) as usize;
        Some(Access { offset, ..Access::whole(first_row + row, self.dtype) })
    }
}

/// Part of some consecutive rows, which one piece of the input holds.
struct Segment<'a> {
    /// The piece's cells, from this segment's first on.
    cells: &'a [u8],
    row_bytes: usize,
    /// Where it goes in a field's row.
    lanes: Range<usize>,
}

/// A *slot* of the ring has one row of each field. Places in the ring are counted in lanes.
pub(super) struct Window<'a> {
    reads: &'a Reads,
    pieces: Vec<Piece<'a>>,
    /// For each of the formula's rows, its distance from the start of the first slot that is read.
    readers: Vec<usize>,
    /// The region's first cell, and the cells within the margin that exist.
    low: [i64; 3],
    span: [Range<i64>; 3],
    height: i64,
    /// The distance from a row of cells to the first row that it reads.
    first_lag: i64,
    slots: usize,
    /// The lanes in a field's row. The region's first x is at `left`.
    stride: usize,
    left: usize,
    /// The lanes of a row that are read, and those of them that are on the grid.
    used: Range<usize>,
    known: Range<usize>,
    /// The next row to unpack: its number, its slot, and its z and y.
    next: (i64, usize, [i64; 2]),
    /// The segments of the rows that were last unpacked, with their z and the y that they hold for. The
    /// widest is the last.
    segments: Vec<Segment<'a>>,
    segment_rows: (i64, Range<i64>),
    /// For the program that unpacks.
    columns: Vec<Column>,
    rows: Vec<*mut u8>,
}

/// The bytes from the first that starts a cache line.
#[inline(always)]
fn aligned(bytes: &mut [u8]) -> &mut [u8] {
    let skipped = bytes.as_ptr().addr().wrapping_neg() % LINE_BYTES;
    &mut bytes[skipped..]
}

/// Fills the `used` lanes of `B` bytes that are not `known` with the nearest that is.
#[inline(always)]
fn repeat_edges<const B: usize>(row: &mut [u8], used: &Range<usize>, known: &Range<usize>) {
    let row = row.as_chunks_mut::<B>().0;
    let (first, last) = (row[known.start], row[known.end - 1]);
    row[used.start..known.start].fill(first);
    row[known.end..used.end].fill(last);
}

impl<'a> Window<'a> {
    pub fn new(reads: &'a Reads, input @ Input { grid, region, .. }: &Input<'a>) -> Window<'a> {
        let (margin, [_, ny, nx]) = (reads.margin, region.extent().map(i64::from));
        let (height, cells) = (ny + 2 * margin[1], margin.map(|cells| cells as u32));
        let lags = reads.rows.iter().map(|([dz, dy], _)| dz * height + dy);
        let (first_lag, last_lag) = (lags.clone().min().unwrap_or(0), lags.clone().max());
        let line_lanes = LINE_BYTES / reads.dtype.bytes();
        let left = (margin[2] as usize).next_multiple_of(line_lanes);
        let (lane, span) = (|dx: i64| (left as i64 + dx) as usize, around(grid, region, cells));
        let (used, first_x) = (lane(-margin[2])..lane(nx + margin[2]), i64::from(region.low[2]));
        // An odd number of cache lines in a row avoids conflict misses.
        let stride = (used.end.div_ceil(line_lanes) | 1) * line_lanes;
        let reader = |(&(_, field), lag): (&(_, usize), i64)| {
            ((lag - first_lag) as usize * reads.fields.len() + field) * stride + used.start
        };
        Window {
            reads,
            pieces: pieces(input, cells),
            readers: reads.rows.iter().zip(lags).map(reader).collect(),
            low: region.low.map(i64::from),
            known: lane(span[2].start - first_x)..lane(span[2].end - first_x),
            span,
            height,
            first_lag,
            slots: (last_lag.unwrap_or(0) - first_lag) as usize + 1,
            stride,
            left,
            used,
            next: (-1, 0, [0; 2]),
            segments: Vec::new(),
            segment_rows: (0, 0..0),
            columns: reads.unpack.new_columns(),
            rows: vec![std::ptr::null_mut(); 1 + reads.fields.len()],
        }
    }

    #[inline(always)]
    fn slot_lanes(&self) -> usize {
        self.reads.fields.len() * self.stride
    }

    /// The length of the `ring` that the other methods need.
    pub fn bytes(&self) -> usize {
        self.slots * self.slot_lanes() * self.reads.dtype.bytes() + LINE_BYTES
    }

    /// Unpacks what the row of cells at z and y reads. Rows must come in C order.
    #[inline(always)]
    pub fn advance<const N: usize>(&mut self, s: impl Simd<N>, at: [u32; 2], ring: &mut [u8]) {
        let corner = [0, 1].map(|axis| self.low[axis] - self.reads.margin[axis]);
        let [z, y] = [0, 1].map(|axis| i64::from(at[axis]) - corner[axis]);
        let first = z * self.height + y + self.first_lag;
        if self.next.0 < first {
            self.next =
                (first, 0, [corner[0] + first / self.height, corner[1] + first % self.height]);
        }
        while self.next.0 < first + self.slots as i64 {
            let ((number, slot, [z, y]), bytes) =
                (self.next, self.slot_lanes() * self.reads.dtype.bytes());
            self.unpack_row(s, [z, y], &mut aligned(ring)[slot * bytes..][..bytes]);
            let after =
                if y + 1 < corner[1] + self.height { [z, y + 1] } else { [z + 1, corner[1]] };
            self.next = (number + 1, if slot + 1 < self.slots { slot + 1 } else { 0 }, after);
        }
    }

    /// Points the formula's `rows` into the ring, `skipped` cells after the region's first x.
    #[inline(always)]
    pub fn point(&self, ring: &mut [u8], skipped: usize, rows: &mut [*mut u8]) {
        let (ring, shift) = (aligned(ring).as_mut_ptr(), self.reads.dtype.bytes().ilog2());
        // The ring is full, so the next row to be overwritten is the first that is read.
        let (head, lanes) = (self.next.1 * self.slot_lanes(), self.slots * self.slot_lanes());
        for (row, distance) in rows.iter_mut().zip(&self.readers) {
            let place = head + distance;
            *row = ring.wrapping_add((place.min(place.wrapping_sub(lanes)) + skipped) << shift);
        }
    }

    /// Beyond an edge of the grid, the edge's own cell stands in.
    #[inline(always)]
    fn unpack_row<const N: usize>(&mut self, s: impl Simd<N>, [z, y]: [i64; 2], slot: &mut [u8]) {
        let [zs, ys, _] = &self.span;
        let (z, y) = (z.max(zs.start).min(zs.end - 1), y.max(ys.start).min(ys.end - 1));
        if self.segment_rows.0 != z || !self.segment_rows.1.contains(&y) {
            self.find_segments([z, y]);
        }
        let (later, first) = ((y - self.segment_rows.1.start) as usize, slot.as_mut_ptr());
        let size = self.reads.dtype.bytes();
        for Segment { cells, row_bytes, lanes } in &self.segments {
            let cells = &cells[later * row_bytes..][..lanes.len() * self.reads.cell_bytes];
            // The processor does not foresee the next rows of a narrow halo.
            for end in [0, cells.len() - 1] {
                prefetch(cells.as_ptr().wrapping_add(4 * row_bytes + end), 1);
            }
            self.rows[0] = cells.as_ptr().cast_mut();
            for (field, row) in self.rows[1..].iter_mut().enumerate() {
                *row = first.wrapping_add((field * self.stride + lanes.start) * size);
            }
            // SAFETY: the cells are only read, and the slot has these lanes of each field.
            unsafe { self.reads.unpack.run_rows(s, &mut self.columns, &self.rows, lanes.len()) };
        }
        for field in (0..self.reads.fields.len()).take_while(|_| self.known != self.used) {
            let row = &mut slot[field * self.stride * size..];
            match size {
                4 => repeat_edges::<4>(row, &self.used, &self.known),
                _ => repeat_edges::<8>(row, &self.used, &self.known),
            }
        }
    }

    /// Where the cells of the next row are, from this many after the region's first x.
    #[inline(always)]
    pub fn upcoming(&self, skipped: usize) -> *const u8 {
        let later = (self.next.2[1] - self.segment_rows.1.start).max(0) as usize;
        self.segments.last().map_or(std::ptr::null(), |Segment { cells, row_bytes, .. }| {
            cells.as_ptr().wrapping_add(later * row_bytes + skipped * self.reads.cell_bytes)
        })
    }

    fn find_segments(&mut self, [z, y]: [i64; 2]) {
        let (mut end, cell_bytes) = (i64::MAX, self.reads.cell_bytes);
        let lane = |x: i64| (self.left as i64 + x - self.low[2]) as usize;
        self.segments.clear();
        for piece in &self.pieces {
            let [zs, ys, xs] = piece.span();
            let xs = xs.start.max(self.span[2].start)..xs.end.min(self.span[2].end);
            if zs.contains(&z) && ys.contains(&y) && !xs.is_empty() {
                let (whole, first) = (piece.cells.region(), [z, y, xs.start]);
                let first = [0, 1, 2].map(|axis| (first[axis] - piece.offset[axis]) as u32);
                self.segments.push(Segment {
                    cells: &piece.cells.bytes()[whole.index_of(first) * cell_bytes..],
                    row_bytes: whole.extent()[2] as usize * cell_bytes,
                    lanes: lane(xs.start)..lane(xs.end),
                });
                end = end.min(ys.end);
            }
        }
        self.segments.sort_unstable_by_key(|it| it.lanes.len());
        self.segment_rows = (z, y..end);
    }
}
