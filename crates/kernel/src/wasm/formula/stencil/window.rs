//! One field of the old state, unpacked into a ring buffer of the rows that a stencil reads.
//!
//! Rows are numbered in C order over the region and its margin. So the rows that one row of cells
//! reads lie at constant distances from it, and the ring holds just the span of those distances.

use std::collections::BTreeMap;
use std::ops::Range;

use super::super::graph::Source;
use super::super::packing::Unpacker;
use super::super::simd::Simd;
use crate::wasm::span::{Piece, around};
use crate::{Input, Model};

const LINE_BYTES: usize = 64;

/// Part of some consecutive rows, which one piece of the input holds.
struct Segment<'a> {
    /// The piece's cells, from this segment's first on.
    cells: &'a [u8],
    row_bytes: usize,
    /// Where it goes in a row of the ring.
    bytes: Range<usize>,
}

pub(super) struct Window<'a> {
    field: Unpacker,
    /// For each of the program's rows that is here, its distance from the start of the first row
    /// that is read.
    readers: Vec<usize>,
    /// The region's first cell, the cells within the margin that exist, and the margin.
    low: [i64; 3],
    span: [Range<i64>; 3],
    margin: [i64; 3],
    height: i64,
    /// The distance from a row of cells to the first row that it reads.
    first_lag: i64,
    /// The ring's first byte, its rows, and the bytes in a row. The region's first x is at `left`.
    start: usize,
    capacity: usize,
    stride: usize,
    left: usize,
    /// The bytes of a row that are read, and those of them that are on the grid.
    used: Range<usize>,
    known: Range<usize>,
    /// The next row to unpack: its number, its place in the ring, and its z and y.
    next: (i64, usize, [i64; 2]),
    /// The segments of the rows that were last unpacked, with their z and the y that they hold for.
    segments: Vec<Segment<'a>>,
    segment_rows: (i64, Range<i64>),
}

impl<'a> Window<'a> {
    /// A window for each field that the program's rows read, and the bytes that they take.
    pub fn for_sources(
        model: &Model,
        input: &Input<'_>,
        sources: impl Iterator<Item = Source>,
    ) -> (Vec<Window<'a>>, usize) {
        let mut reads: BTreeMap<usize, Vec<[i64; 3]>> = BTreeMap::new();
        for (field, offset) in sources.filter_map(Source::field) {
            reads.entry(field).or_default().push(offset);
        }
        let (mut windows, mut end) = (Vec::new(), 0);
        for (number, (field, offset)) in model.state.offsets().enumerate() {
            if let Some(reads) = reads.get(&number) {
                let field = Unpacker::new(offset, field.dtype.bytes(), model.state.bytes());
                let window = Window::new(input, field, reads, end);
                end = window.end();
                windows.push(window);
            }
        }
        (windows, end)
    }

    fn new(
        Input { grid, region, .. }: &Input<'_>,
        field: Unpacker,
        reads: &[[i64; 3]],
        start: usize,
    ) -> Window<'a> {
        let most = |axis: usize| reads.iter().map(|it| it[axis].abs()).max().unwrap_or(0);
        let (margin, [_, ny, nx]) = ([0, 1, 2].map(most), region.extent());
        let height = i64::from(ny) + 2 * margin[1];
        let lags = reads.iter().map(|[dz, dy, _]| dz * height + dy);
        let (first_lag, last_lag) = (lags.clone().min().unwrap_or(0), lags.clone().max());
        let (lane, span) =
            (field.lane_bytes, around(grid, region, margin.map(|cells| cells as u32)));
        let left = (margin[2] as usize * lane).next_multiple_of(LINE_BYTES);
        let byte = |dx: i64| (left as i64 + dx * lane as i64) as usize;
        let (used, first_x) =
            (byte(-margin[2])..byte(i64::from(nx) + margin[2]), i64::from(region.low[2]));
        // An odd number of cache lines in a row avoids conflict misses.
        let stride = (used.end.div_ceil(LINE_BYTES) | 1) * LINE_BYTES;
        let reader =
            |(&[.., dx], lag): (&[i64; 3], i64)| (lag - first_lag) as usize * stride + byte(dx);
        Window {
            field,
            readers: reads.iter().zip(lags).map(reader).collect(),
            low: region.low.map(i64::from),
            known: byte(span[2].start - first_x)..byte(span[2].end - first_x),
            span,
            margin,
            height,
            first_lag,
            start,
            capacity: (last_lag.unwrap_or(0) - first_lag) as usize + 1,
            stride,
            left,
            used,
            next: (-1, 0, [0; 2]),
            segments: Vec::new(),
            segment_rows: (0, 0..0),
        }
    }

    /// The first byte after the ring.
    pub fn end(&self) -> usize {
        self.start + self.capacity * self.stride
    }

    /// Unpacks what the row of cells at z and y reads. Rows must come in C order.
    #[inline(always)]
    pub fn advance<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        at: [u32; 2],
        pieces: &[Piece<'a>],
        bytes: &mut [u8],
    ) {
        let corner = [0, 1].map(|axis| self.low[axis] - self.margin[axis]);
        let [z, y] = [0, 1].map(|axis| i64::from(at[axis]) - corner[axis]);
        let first = z * self.height + y + self.first_lag;
        if self.next.0 < first {
            self.next =
                (first, 0, [corner[0] + first / self.height, corner[1] + first % self.height]);
        }
        while self.next.0 < first + self.capacity as i64 {
            let (number, slot, [z, y]) = self.next;
            self.unpack_row(s, [z, y], pieces, &mut bytes[self.start + slot * self.stride..]);
            let after =
                if y + 1 < corner[1] + self.height { [z, y + 1] } else { [z + 1, corner[1]] };
            self.next = (number + 1, if slot + 1 < self.capacity { slot + 1 } else { 0 }, after);
        }
    }

    /// Points the first of `rows` at what they read in `bytes`, `skipped` cells after the region's
    /// first x. Returns the other rows.
    #[inline(always)]
    pub fn point<'b>(
        &self,
        bytes: *mut u8,
        skipped: usize,
        rows: &'b mut [*mut u8],
    ) -> &'b mut [*mut u8] {
        let (own, others) = rows.split_at_mut(self.readers.len());
        let ring = bytes.wrapping_add(self.start + skipped * self.field.lane_bytes);
        // The ring is full, so the next row to be overwritten is the first that is read.
        let (head, ring_bytes) = (self.next.1 * self.stride, self.capacity * self.stride);
        for (row, distance) in own.iter_mut().zip(&self.readers) {
            let place = head + distance;
            *row = ring.wrapping_add(place.min(place.wrapping_sub(ring_bytes)));
        }
        others
    }

    /// Beyond an edge of the grid, the edge's own cell stands in.
    #[inline(always)]
    fn unpack_row<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        [z, y]: [i64; 2],
        pieces: &[Piece<'a>],
        row: &mut [u8],
    ) {
        let [zs, ys, _] = &self.span;
        let (z, y) = (z.max(zs.start).min(zs.end - 1), y.max(ys.start).min(ys.end - 1));
        if self.segment_rows.0 != z || !self.segment_rows.1.contains(&y) {
            self.find_segments([z, y], pieces);
        }
        let (later, lane) = ((y - self.segment_rows.1.start) as usize, self.field.lane_bytes);
        for Segment { cells, row_bytes, bytes } in &self.segments {
            let cells = &cells[later * row_bytes..];
            self.field.unpack(s, cells, &mut row[bytes.clone()]);
        }
        let (Range { start, end }, used) = (self.known.clone(), &self.used);
        for (beyond, edge) in [(used.start..start, start), (end..used.end, end - lane)] {
            match lane {
                _ if beyond.is_empty() => {}
                4 => repeat::<4>(row, edge, beyond),
                _ => repeat::<8>(row, edge, beyond),
            }
        }
    }

    /// Where the cells of the row after the next are, from this many after the region's first x.
    #[inline(always)]
    pub fn upcoming(&self, skipped: usize) -> Option<*const u8> {
        let widest = self.segments.iter().max_by_key(|it| it.bytes.len())?;
        let later = (self.next.2[1] - self.segment_rows.1.start + 1).max(0) as usize;
        Some(
            widest
                .cells
                .as_ptr()
                .wrapping_add(later * widest.row_bytes + skipped * self.field.cell_bytes),
        )
    }

    /// The distance from a row of cells to the last row that it reads.
    pub fn last_lag(&self) -> i64 {
        self.first_lag + self.capacity as i64 - 1
    }

    fn find_segments(&mut self, [z, y]: [i64; 2], pieces: &[Piece<'a>]) {
        let (mut end, lane) = (i64::MAX, self.field.lane_bytes as i64);
        let byte = |x: i64| (self.left as i64 + (x - self.low[2]) * lane) as usize;
        self.segments.clear();
        for piece in pieces {
            let [zs, ys, xs] = piece.span();
            let xs = xs.start.max(self.span[2].start)..xs.end.min(self.span[2].end);
            if zs.contains(&z) && ys.contains(&y) && !xs.is_empty() {
                let (whole, first) = (piece.cells.region(), [z, y, xs.start]);
                let first = [0, 1, 2].map(|axis| (first[axis] - piece.offset[axis]) as u32);
                self.segments.push(Segment {
                    cells: &piece.cells.bytes()[whole.index_of(first) * self.field.cell_bytes..],
                    row_bytes: whole.extent()[2] as usize * self.field.cell_bytes,
                    bytes: byte(xs.start)..byte(xs.end),
                });
                end = end.min(ys.end);
            }
        }
        self.segment_rows = (z, y..end);
    }
}

/// Fills `beyond` with the lane of `B` bytes that starts at `edge`.
#[inline(always)]
fn repeat<const B: usize>(row: &mut [u8], edge: usize, beyond: Range<usize>) {
    let lane = row[edge..].as_chunks::<B>().0[0];
    row[beyond].as_chunks_mut().0.fill(lane);
}
