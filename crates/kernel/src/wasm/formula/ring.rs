//! The totals of the open planes, in a ring buffer. [`spread`](super::spread) has the loops that
//! add to them.
//!
//! An empty lane holds the bits of [`ROUNDER`]. A sum's total in quanta is in the low 51 bits, so
//! the caller must keep every total below [`MAX_TOTAL`]. An extreme's lane holds the greatest value
//! so far, exclusive-ored with [`EXTREME_MASK`].
//!
//! Each group of fields has its own planes, in one of two layouts. In a quad, a vector holds all
//! four fields of one or two cells. In a group of one field, a row's cells are consecutive lanes.

use std::ops::Range;

use stratus_grid::Region;

use super::plan::{Group, Kind};
use super::program::LANES;
use super::simd::{QUAD, Simd};
use super::spread::{Clipped, Spreads};
use crate::wasm::lane::{LINE_LANES, ROUNDER, rank};
use crate::wasm::shard::ShardWriter;

pub(super) const MAX_TOTAL: f64 = (1_u64 << 50) as f64;

/// Turns an empty lane into minus infinity.
pub(super) const EXTREME_MASK: f64 =
    f64::from_bits(ROUNDER.to_bits() ^ f64::NEG_INFINITY.to_bits());

/// A larger ring is left to the sandbox, whose totals take less memory.
const MAX_RING_BYTES: usize = 128 << 20;

/// In a group of one field, the lane of a row's first cell. Such spreads are not clipped along x,
/// so the line before the row's cells and the line after them receive values that are discarded.
const FIRST_SINGLE_LANE: usize = LINE_LANES;

const EMPTY: Line = Line([ROUNDER.to_bits(); _]);

/// One cache line.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Line(pub [u64; LINE_LANES]);

/// Indexed by group, plane, row and lane. Every lane is empty between steps.
#[derive(Default)]
pub(super) struct Ring {
    lines: Vec<Line>,
    extent: [usize; 3],
    /// The cells within reach along each axis.
    widths: [usize; 3],
    row_lanes: usize,
    group_lanes: usize,
    /// The first lane of each of the region's planes, within a group.
    planes: Vec<usize>,
}

/// The first plane, row and vector that a spread reaches, counted from the region's first.
#[derive(Clone, Copy)]
pub(super) struct Corner {
    pub z: i64,
    pub y: i64,
    pub vector: i64,
}

/// Which of the `count` indices from `first` on lie in `0..length`, counted from `first`.
#[inline(always)]
fn clip(first: i64, count: usize, length: usize) -> Range<usize> {
    (-first).max(0) as usize..(length as i64 - first).clamp(0, count as i64) as usize
}

impl Ring {
    /// The lines in a row and in a plane, and the number of planes.
    fn shape(region: &Region, widths: [usize; 3]) -> [usize; 3] {
        let [nz, ny, nx] = region.extent().map(|length| length as usize);
        // An odd number of cache lines in a row, and in a plane, avoids conflict misses.
        let row_lines = (nx.next_multiple_of(LINE_LANES) * QUAD / LINE_LANES) | 1;
        [row_lines, (ny * row_lines) | 1, widths[0].min(nz)]
    }

    /// The memory that a step needs, or `None` if the ring would be too large.
    pub fn bytes_for(region: &Region, widths: [usize; 3], groups: usize) -> Option<usize> {
        let [_, plane_lines, depth] = Ring::shape(region, widths);
        Some(groups * depth * plane_lines * size_of::<Line>()).filter(|&it| it <= MAX_RING_BYTES)
    }

    /// Starts a step that [`Ring::bytes_for`] has accepted.
    pub fn begin(&mut self, region: &Region, widths: [usize; 3], groups: usize) {
        let extent @ [nz, ..] = region.extent().map(|length| length as usize);
        let [row_lines, plane_lines, depth] = Ring::shape(region, widths);
        let lines = groups * depth * plane_lines;
        if self.lines.len() < lines {
            self.lines = vec![EMPTY; lines];
        }
        self.planes.clear();
        self.planes.extend((0..nz).map(|z| z % depth * plane_lines * LINE_LANES));
        (self.extent, self.widths) = (extent, widths);
        self.row_lanes = row_lines * LINE_LANES;
        self.group_lanes = depth * plane_lines * LINE_LANES;
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.lines)
    }

    /// The first lane of one of the region's planes, and the lanes in a row.
    pub fn plane(&self, z: usize) -> (usize, usize) {
        (self.planes[z], self.row_lanes)
    }

    /// Empties a quad's lanes for the `N` cells from `lane` on, and returns them by field.
    #[inline(always)]
    pub fn take_quad<const N: usize, S: Simd<N>>(
        &mut self,
        s: S,
        group: usize,
        lane: usize,
    ) -> [S::Vector; QUAD] {
        let first = (group * self.group_lanes + lane) / LINE_LANES;
        let lanes = self.lines[first..first + N * QUAD / LINE_LANES].as_mut_ptr().cast::<u64>();
        let mut totals = [s.splat(0.0); QUAD];
        for (n, total) in totals.iter_mut().enumerate() {
            // SAFETY: the slice above holds these four vectors.
            unsafe {
                *total = s.load(lanes.add(n * N));
                s.store(lanes.add(n * N), s.splat(ROUNDER));
            }
        }
        s.fields_apart(totals)
    }

    /// The same for a group of one field, given the row's first lane and the first cell's `x`.
    #[inline(always)]
    pub fn take_single<const N: usize, S: Simd<N>>(
        &mut self,
        s: S,
        group: usize,
        row: usize,
        x: usize,
    ) -> S::Vector {
        let lines = &mut self.lines[(group * self.group_lanes + row) / LINE_LANES..];
        let lane = FIRST_SINGLE_LANE + x;
        let lanes = &mut lines[lane / LINE_LANES].0[lane % LINE_LANES..][..N];
        // SAFETY: the slice is a whole vector.
        let totals = unsafe { s.load(lanes.as_ptr()) };
        lanes.fill(ROUNDER.to_bits());
        if x + N >= self.extent[2] {
            (lines[0], lines[lane / LINE_LANES], lines[lane / LINE_LANES + 1]) =
                (EMPTY, EMPTY, EMPTY);
        }
        totals
    }

    /// Moves the totals of the region's plane `z` into a shard.
    pub fn export<const N: usize, S: Simd<N>>(
        &mut self,
        _: S,
        groups: &[Group],
        z: usize,
        writer: &mut ShardWriter,
    ) {
        let fields: usize = groups.iter().map(|group| group.fields.len()).sum();
        let mut row = vec![0; self.extent[2] * fields];
        for y in 0..self.extent[1] {
            for (number, group) in groups.iter().enumerate() {
                let first = number * self.group_lanes + self.planes[z] + y * self.row_lanes;
                let lines = &mut self.lines[first / LINE_LANES..][..self.row_lanes / LINE_LANES];
                for (x, cell) in row.chunks_mut(fields).enumerate() {
                    for (n, &field) in group.fields.iter().enumerate() {
                        let lane = match group.kind {
                            Kind::Quad => x / S::CELLS * N + n * S::CELLS + x % S::CELLS,
                            _ => FIRST_SINGLE_LANE + x,
                        };
                        let bits = lines[lane / LINE_LANES].0[lane % LINE_LANES];
                        cell[field] = match group.kind {
                            Kind::Extreme if bits == ROUNDER.to_bits() => 0,
                            Kind::Extreme => rank(f64::from_bits(bits ^ EXTREME_MASK.to_bits())),
                            _ => (bits << 13) as i64 >> 13,
                        };
                    }
                }
                lines.fill(EMPTY);
            }
            writer.add_row(&row);
        }
    }

    /// Adds one group's spreads for some `items`, which all have the same `corner`.
    #[inline(always)]
    pub fn add<const N: usize, S: Simd<N>>(
        &mut self,
        s: S,
        spreads: &Spreads,
        mut items: Range<usize>,
        (group, corner): (usize, Corner),
    ) {
        let ([nz, ny, nx], [depth, height, width]) = (self.extent, self.widths);
        let (planes, rows) = (clip(corner.z, depth, nz), clip(corner.y, height, ny));
        let span = (width + S::CELLS - 1).div_ceil(S::CELLS);
        let vectors = clip(corner.vector, span, nx.div_ceil(S::CELLS));
        if planes.is_empty() || rows.is_empty() || vectors.is_empty() {
            return;
        }
        assert!(items.end <= LANES && span * S::CELLS <= LINE_LANES);
        assert!(spreads.face.len() == depth * height);
        assert!((group + 1) * self.group_lanes <= self.lines.len() * LINE_LANES);
        let y = (corner.y + rows.start as i64) as usize;
        let (skipped, lane) = match spreads.kind {
            Kind::Quad => (vectors.start, (corner.vector + vectors.start as i64) as usize * N),
            _ => (0, (FIRST_SINGLE_LANE as i64 + corner.vector * S::CELLS as i64) as usize),
        };
        let first_lane = group * self.group_lanes + y * self.row_lanes + lane;
        let face = spreads.face[planes.start * height + rows.start..].as_ptr().cast::<u64>();
        while !items.is_empty() {
            let along_x = spreads.along_x[items.start..].as_ptr().cast::<u64>();
            let clipped = Clipped {
                totals: self.lines.as_mut_ptr().cast::<u64>().wrapping_add(first_lane),
                planes: &self.planes[(corner.z + planes.start as i64) as usize..][..planes.len()],
                rows: rows.len(),
                row_lanes: self.row_lanes,
                face: face.wrapping_add(items.start),
                height,
                along_x: along_x.wrapping_add(skipped * S::CELLS),
                values: spreads.values[items.start..].as_ptr().cast(),
            };
            // SAFETY: the planes, rows and vectors were clipped to the region, and the items are
            // within the column.
            items.start += unsafe { clipped.add(s, spreads, vectors.len(), items.len()) };
        }
    }
}
