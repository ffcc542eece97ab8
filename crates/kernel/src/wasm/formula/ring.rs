//! The totals of the open rows of the open planes, in a ring buffer. [`fold`](super::fold) has the
//! loops that add to them.
//!
//! A row has a segment for each group of fields, in which each cell has the group's lanes. An empty
//! lane is zero.
//!
//! - A sum's total in quanta is in the low 51 bits, so it must stay below [`MAX_TOTAL`].
//! - An extreme's lane holds the greatest value so far, exclusive-ored with minus infinity.
//! - An exact sum is `high + low` and a [spill](super::spills). Its `low` is in a second segment.
//!
//! Spreads are not clipped along y and x. A segment has spare cells on each side, and a plane has a
//! spare row. Those receive values that are never read.

use std::ops::Range;

use stratus_grid::Region;

use super::column::Line;
use super::groups::{Group, Kind};
use super::simd::Simd;
use super::spills::Spills;
use super::spreads::Place;
use crate::wasm::lane::{LINE_LANES, rank};
use crate::wasm::shard::ShardWriter;

pub(super) const MAX_TOTAL: f64 = (1_u64 << 50) as f64;

/// A larger ring is left to the sandbox, whose totals take less memory.
const MAX_RING_BYTES: usize = 128 << 20;

/// The spare cells before a segment's own. Twice as many follow them.
pub(super) const SPARE_CELLS: usize = LINE_LANES;

#[inline(always)]
fn lanes(lines: &mut [Line]) -> &mut [u64] {
    // SAFETY: a line is nothing but its lanes.
    unsafe { std::slice::from_raw_parts_mut(lines.as_mut_ptr().cast(), lines.len() * LINE_LANES) }
}

#[derive(Default)]
pub(super) struct Ring {
    lines: Vec<Line>,
    shape: Shape,
    spills: Spills,
}

/// Where things are in a ring, in lanes.
#[derive(Default)]
pub(super) struct Shape {
    /// The start of each of the region's planes.
    planes: Vec<usize>,
    /// The start within a plane of each row that a spread can reach, by the `y` of a [`Place`].
    rows: Vec<usize>,
    /// The `y` of the region's first row.
    first_y: usize,
    /// Each group's first segment, within a row.
    segments: Vec<Range<usize>>,
    width: usize,
    open_rows: usize,
    row_lanes: usize,
    lanes: usize,
}

/// One group's totals, for the fold.
pub(super) struct Target<'a> {
    /// Adding the starts of a plane and of a row gives the start of the group's segment.
    pub lanes: *mut u64,
    /// The lanes from an exact sum's `high` to its `low`.
    pub to_low: usize,
    segment: usize,
    spills: &'a mut Spills,
}

impl Target<'_> {
    /// The start of the spare row, which stands for every row outside the region.
    pub const OUTSIDE: usize = 0;

    /// Adds a float to the spill of a lane.
    #[inline(always)]
    pub fn spill(&mut self, lane: usize, bits: u64) {
        self.spills.add(self.segment + lane, bits);
    }

    /// The same for the lanes from `first` on.
    #[cold]
    #[inline(never)]
    pub fn spill_all(&mut self, first: usize, floats: &[u64]) {
        (first..).zip(floats).for_each(|(lane, &bits)| self.spill(lane, bits));
    }
}

impl Shape {
    /// The shape of a ring with this many `open` planes, and rows in each. `None` if it is too large.
    pub fn new(
        region: &Region,
        height: usize,
        groups: &[Group],
        open: [usize; 2],
    ) -> Option<Shape> {
        let [nz, ny, nx] = region.extent().map(|length| length as usize);
        let (cells, mut end) = (nx.next_multiple_of(LINE_LANES) + 3 * SPARE_CELLS, 0);
        let segments = Vec::from_iter(groups.iter().map(|group| {
            let segment = end..end + cells * group.lanes;
            end += segment.len() * group.segments();
            segment
        }));
        // An odd number of cache lines in a row, and in a plane, avoids conflict misses.
        let (open_planes, open_rows) = (open[0].min(nz), open[1].min(ny));
        let row_lanes = ((end / LINE_LANES) | 1) * LINE_LANES;
        let plane_lanes = ((open_rows + 1) | 1) * row_lanes;
        let (lanes, first_y) = (open_planes * plane_lanes, height - 1);
        let has_places = ny + first_y < Place::MAX_Y && cells < Place::MAX_X;
        (has_places && 8 * lanes <= MAX_RING_BYTES).then_some(())?;
        let outside = || std::iter::repeat_n(Target::OUTSIDE, first_y);
        let inside = (1..open_rows + 1).cycle().take(ny).map(|row| row * row_lanes);
        let planes = (0..open_planes).cycle().take(nz).map(|plane| plane * plane_lanes).collect();
        let rows = outside().chain(inside).chain(outside()).collect();
        Some(Shape { planes, rows, first_y, segments, width: nx, open_rows, row_lanes, lanes })
    }

    pub fn bytes(&self) -> usize {
        8 * self.lanes
    }
}

impl Ring {
    /// Starts a step, with every lane empty.
    pub fn begin(&mut self, shape: Shape) {
        self.lines.clear();
        self.lines.reserve_exact(shape.lanes / LINE_LANES);
        self.lines.resize(shape.lanes / LINE_LANES, Line::ZEROS);
        self.spills.clear();
        self.shape = shape;
    }

    pub fn bytes(&self) -> usize {
        size_of::<Line>() * self.lines.capacity() + self.spills.bytes()
    }

    /// The start of one of the region's planes.
    #[inline(always)]
    pub fn plane(&self, z: usize) -> usize {
        self.shape.planes[z]
    }

    /// The start of each row within a plane, by the `y` of a [`Place`].
    #[inline(always)]
    pub fn rows(&self) -> &[usize] {
        &self.shape.rows
    }

    /// The cells of a segment that are not spare.
    #[inline(always)]
    pub fn own_cells(&self) -> Range<usize> {
        SPARE_CELLS..SPARE_CELLS + self.shape.width
    }

    /// The totals of the group with this number, and the [rows](Self::rows).
    #[inline(always)]
    pub fn target(&mut self, group: usize) -> (Target<'_>, &[usize]) {
        let Range { start, end } = self.shape.segments[group];
        let lanes = self.lines.as_mut_ptr().cast::<u64>().wrapping_add(start);
        let spills = &mut self.spills;
        (Target { lanes, to_low: end - start, segment: start, spills }, &self.shape.rows)
    }

    /// A group's first segment in one of the region's rows.
    #[inline(always)]
    fn segment(&self, group: usize, [z, y]: [usize; 2]) -> Range<usize> {
        let Shape { planes, rows, first_y, segments, .. } = &self.shape;
        let row = planes[z] + rows[first_y + y];
        row + segments[group].start..row + segments[group].end
    }

    #[inline(always)]
    fn lanes(&mut self) -> &mut [u64] {
        lanes(&mut self.lines)
    }

    fn lane(&mut self, lane: usize) -> &mut u64 {
        &mut self.lanes()[lane]
    }

    /// The bytes from one row to the next, up to the [wrap](Self::next_wrap).
    #[inline(always)]
    pub fn row_bytes(&self) -> usize {
        8 * self.shape.row_lanes
    }

    /// The first of the region's rows after `y` that does not follow the one before it.
    #[inline(always)]
    pub fn next_wrap(&self, y: usize) -> usize {
        (y + 1).next_multiple_of(self.shape.open_rows)
    }

    /// Closes a group's totals in some rows of plane `z`, and returns the address of the first of `xs`
    /// in each segment of the first row.
    #[inline(always)]
    pub fn complete(
        &mut self,
        (number, group): (usize, &Group),
        z: usize,
        [ys, xs]: [&Range<usize>; 2],
    ) -> [*mut u8; 2] {
        if group.kind == Kind::Exact && !self.spills.is_empty() {
            for y in ys.clone() {
                let segment = self.segment(number, [z, y]);
                let (highs, lows) =
                    lanes(&mut self.lines)[segment.start..].split_at_mut(segment.len());
                self.spills.round(segment, highs, lows);
            }
        }
        let segment = self.segment(number, [z, ys.start]);
        assert!((SPARE_CELLS + xs.end) * group.lanes <= segment.len());
        let first =
            self.lanes()[segment.start + (SPARE_CELLS + xs.start) * group.lanes..].as_mut_ptr();
        [first.cast(), first.wrapping_add(segment.len()).cast()]
    }

    /// Empties those cells, which must not wrap, up to the end of a vector.
    #[inline(always)]
    pub fn clear<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        (number, group): (usize, &Group),
        z: usize,
        [ys, xs]: [&Range<usize>; 2],
    ) {
        let (segment, row_lanes) = (self.segment(number, [z, ys.start]), self.shape.row_lanes);
        let first = segment.start + (SPARE_CELLS + xs.start) * group.lanes;
        let count = (xs.len() * group.lanes).next_multiple_of(N);
        // A constant would make this a call of `memset`, which is slow to start.
        let zeros = s.in_order(s.splat(0.0));
        for first in (0..group.segments()).map(|it| first + it * segment.len()) {
            for row in self.lanes()[first..].chunks_mut(row_lanes).take(ys.len()) {
                for vector in row[..count].as_chunks_mut::<N>().0 {
                    // SAFETY: the chunk is a whole vector.
                    unsafe { s.store(vector.as_mut_ptr(), zeros) };
                }
            }
        }
    }

    /// Moves the totals of one of the region's rows into a shard.
    pub fn export(
        &mut self,
        groups: &[Group],
        region: &Region,
        [z, y]: [usize; 2],
        writer: &mut ShardWriter,
    ) {
        let fields: usize = groups.iter().map(|group| group.fields.len()).sum();
        let mut row = vec![0; region.extent()[2] as usize * fields];
        for (number, group) in groups.iter().enumerate() {
            let segment = self.segment(number, [z, y]);
            for (x, totals) in row.chunks_mut(fields).enumerate() {
                let first = segment.start + (SPARE_CELLS + x) * group.lanes;
                for (lane, &field) in (first..).zip(&group.fields) {
                    let bits = std::mem::take(self.lane(lane));
                    totals[field] = match group.kind {
                        Kind::Sum | Kind::DividedSum => (bits << 13) as i64 >> 13,
                        Kind::Extreme if bits == 0 => 0,
                        Kind::Extreme => rank(f64::from_bits(bits ^ f64::NEG_INFINITY.to_bits())),
                        Kind::Exact => {
                            let cell = [0, 1, 2].map(|n| region.low[n] + [z, y, x][n] as u32);
                            for term in self.take_lesser_terms(lane, segment.len()) {
                                writer.add_carry((cell, field), term.to_bits() as i64);
                            }
                            bits as i64
                        }
                    };
                }
            }
        }
        writer.add_row(&row);
    }

    /// Empties the `low` and the spill of an exact sum, and returns floats that add up to them.
    fn take_lesser_terms(&mut self, lane: usize, to_low: usize) -> impl Iterator<Item = f64> {
        let low = f64::from_bits(std::mem::take(self.lane(lane + to_low)));
        self.spills.take(lane).chain([low]).filter(|&term| term != 0.0)
    }
}
