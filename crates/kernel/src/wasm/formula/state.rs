//! Reads the old state in place, and computes `state.interpolate(obs)` for a column.

use std::array::from_fn;
use std::cmp::Reverse;
use std::slice::from_raw_parts;

use stratus_grid::{Cell, Cells, Region};

use super::program::{Column, LANES};
use super::records::Layout;
use super::simd::{QUAD, load_narrow};
use crate::wasm::lane::round_small;
use crate::wasm::prefetch::prefetch;
use crate::{Input, Model};

/// With more than one observation in this many cells, the region and its halo are copied into one
/// box. That costs less than finding the parts that the observations near the border read.
const CELLS_WORTH_A_ROW: usize = 6;

pub(super) struct OldState<'a> {
    /// Encloses the region.
    pub main: Cells,
    /// Every part of the input, sorted by how much of the region and its halo it holds.
    parts: Vec<Part<'a>>,
    cell_bytes: usize,
    shape: [u32; 3],
    /// Which axes the user's grid has.
    axes: [bool; 3],
    /// Along which axes a cube has two different cells.
    has_next: [bool; 3],
    /// The last index along each axis that can be the lower of two cells.
    last_low: [f64; 3],
}

struct Part<'a> {
    region: Region,
    strides: [usize; 3],
    bytes: &'a [u8],
}

/// For each observation, its *cube*: the eight cells that it is interpolated from.
pub(super) struct Cubes {
    lows: [Column; 3],
    /// The address of the first cell, and the bytes to the next cell along z and along y.
    first: Column,
    next: [Column; 2],
    /// How far the observation lies from the first cell, along each axis.
    fractions: [Column; 3],
    /// Copies of the cubes that span several parts.
    copies: Vec<u8>,
}

impl Cubes {
    pub fn new(model: &Model) -> Cubes {
        let copies = vec![0; LANES * 8 * model.state.bytes()];
        let zeros = Column::ZEROS;
        Cubes { lows: [zeros; 3], first: zeros, next: [zeros; 2], fractions: [zeros; 3], copies }
    }
}

/// The bytes from one cell to the next along each axis.
fn strides(cells: &Cells) -> [usize; 3] {
    let [_, ny, nx] = cells.region().extent().map(|length| length as usize);
    [ny * nx, nx, 1].map(|count| count * cells.cell_bytes())
}

/// The region and its halo, and the box that is worth having in one piece.
fn boxes(model: &Model, input: &Input<'_>) -> (Region, Region) {
    let (shape, halo) = (input.grid.shape(), model.reach.halo());
    // The part of a halo that wraps round a periodic axis is always read from its own part.
    let span = Region {
        low: from_fn(|axis| input.region.low[axis].saturating_sub(halo[axis])),
        high: from_fn(|axis| (input.region.high[axis] + halo[axis]).min(shape[axis])),
    };
    let is_dense = input.row_count() * CELLS_WORTH_A_ROW > span.volume();
    (span, if is_dense { span } else { input.region })
}

impl<'a> OldState<'a> {
    /// The size of the copy that [`OldState::new`] makes.
    pub fn copied_bytes(model: &Model, input: &Input<'_>) -> usize {
        let (_, wanted) = boxes(model, input);
        let is_whole = input.state.iter().any(|cells| cells.region().encloses(&wanted));
        if is_whole { 0 } else { wanted.volume() * model.state.bytes() }
    }

    /// The input must have passed `check_input`.
    pub fn new(model: &Model, input: &Input<'a>) -> OldState<'a> {
        let (cell_bytes, shape) = (model.state.bytes(), input.grid.shape());
        let (span, wanted) = boxes(model, input);
        let found = input.state.iter().find(|cells| cells.region().encloses(&wanted));
        let part = |cells: &'a Cells| Part {
            region: cells.region(),
            strides: strides(cells),
            bytes: cells.bytes(),
        };
        let mut parts = Vec::from_iter(input.state.iter().map(part));
        parts.sort_by_key(|part| Reverse(part.region.intersect(&span).map(|both| both.volume())));
        OldState {
            main: found
                .cloned()
                .unwrap_or_else(|| Cells::assemble(wanted, cell_bytes, input.state)),
            parts,
            cell_bytes,
            axes: model.reach.read.map(|cells| cells > 0),
            has_next: shape.map(|length| length > 1),
            shape,
            last_low: from_fn(|axis| match input.grid.periodic()[axis] {
                true => f64::INFINITY,
                false => shape[axis].saturating_sub(2).into(),
            }),
        }
    }

    /// Finds the cube of each of the first `count` positions. Returns `None` if the input lacks a
    /// cell, which means that an observation is out of the region's reach.
    #[inline(always)]
    pub fn locate(&self, positions: [&Column; 3], count: usize, cubes: &mut Cubes) -> Option<()> {
        let (region, mut offsets, mut outside) = (self.main.region(), [0.0; LANES], [0_u64; LANES]);
        let strides = strides(&self.main);
        for axis in 0..3 {
            let (last, stride) = (self.last_low[axis], strides[axis] as f64);
            let least = f64::from(region.low[axis]);
            let most = f64::from(region.high[axis] - 1) - f64::from(u8::from(self.has_next[axis]));
            for lane in 0..LANES {
                let position = positions[axis].float(lane);
                let low = if position.floor() < last { position.floor() } else { last };
                cubes.lows[axis].0[lane] = low.to_bits();
                cubes.fractions[axis].0[lane] = (position - low).to_bits();
                offsets[lane] += (low - least) * stride;
                outside[lane] |= u64::from(!((least <= low) & (low <= most)));
            }
        }
        let start = self.main.bytes().as_ptr().expose_provenance() as u64;
        for (first, &offset) in cubes.first.0.iter_mut().zip(&offsets) {
            *first = start.wrapping_add(round_small(offset) as u64);
        }
        for (axis, next) in cubes.next.iter_mut().enumerate() {
            next.0.fill(if self.has_next[axis] { strides[axis] as u64 } else { 0 });
        }
        let mut left = (0..LANES).fold(0, |all, lane| all | outside[lane] << lane);
        left &= u64::MAX >> (64 - count);
        if left != 0 { self.locate_elsewhere(left, cubes) } else { Some(()) }
    }

    /// The bytes from `cell` on, in a part that holds it. The `recent` part is tried first.
    #[inline(always)]
    fn find<'b>(&'b self, cell: Cell, recent: &mut &'b Part<'a>) -> Option<&'b [u8]> {
        if !recent.region.contains(cell) {
            *recent = self.parts.iter().find(|part| part.region.contains(cell))?;
        }
        let Part { region, strides, bytes } = *recent;
        let offset =
            (0..3).map(|axis| (cell[axis] - region.low[axis]) as usize * strides[axis]).sum();
        Some(&bytes[offset..])
    }

    /// Locates the cubes of `lanes`, which are not wholly in the main part. Their cells are seldom
    /// in the cache, so all are prefetched before any is copied.
    #[inline(never)]
    fn locate_elsewhere(&self, mut lanes: u64, cubes: &mut Cubes) -> Option<()> {
        let (mut recent, mut scattered) = ([&self.parts[0]; 2], Vec::with_capacity(8 * LANES));
        let next = self.has_next.map(u32::from);
        // Only on a periodic axis can an index equal the length.
        let wrap = |cell: Cell| from_fn(|n| if cell[n] == self.shape[n] { 0 } else { cell[n] });
        while lanes != 0 {
            let lane = lanes.trailing_zeros() as usize;
            lanes &= lanes - 1;
            let [z, y, x] = wrap(from_fn(|axis| round_small(cubes.lows[axis].float(lane)) as u32));
            let (mut first, mut strides) =
                (self.find([z, y, x], &mut recent[0])?.as_ptr(), recent[0].strides);
            if recent[0].region.contains([z + next[0], y + next[1], x + next[2]]) {
                for offset in [0, strides[1], strides[0], strides[0] + strides[1]] {
                    prefetch(first.wrapping_add(offset), 1);
                }
            } else {
                first = cubes.copies.as_ptr().wrapping_add(scattered.len() * self.cell_bytes);
                strides = [4 * self.cell_bytes, 2 * self.cell_bytes, self.cell_bytes];
                for n in 0..8 {
                    let cell =
                        wrap([z + (n >> 2 & next[0]), y + (n >> 1 & next[1]), x + (n & next[2])]);
                    let side = usize::from(!recent[0].region.contains(cell));
                    let found = self.find(cell, &mut recent[side])?;
                    prefetch(found.as_ptr(), 1);
                    scattered.push(found);
                }
            }
            cubes.first.0[lane] = first.expose_provenance() as u64;
            for axis in 0..2 {
                cubes.next[axis].0[lane] = strides[axis] as u64 * u64::from(next[axis]);
            }
        }
        for (copy, found) in cubes.copies.chunks_mut(self.cell_bytes).zip(scattered) {
            copy.copy_from_slice(&found[..self.cell_bytes]);
        }
        Some(())
    }

    /// Fills the first `count` lanes of each field's column, and repeats the last in the others.
    /// The arithmetic is `a + f * (b - a)` along x, then y, then z.
    ///
    /// # Safety
    ///
    /// This state must have just located `count` cubes, and `fields` must describe its cells.
    #[inline(always)]
    pub unsafe fn interpolate(
        &self,
        cubes: &Cubes,
        count: usize,
        fields: &Layout,
        columns: &mut [Column],
    ) {
        for &(offset, places) in &fields.quads {
            // SAFETY: the cubes were located, and each of their cells has these fields.
            let results =
                self.each_cube(cubes, count, |cell| unsafe { load_narrow(cell.add(offset)) });
            for (field, column) in places.into_iter().enumerate() {
                columns[column].0 = from_fn(|lane| results[lane][field].to_bits());
            }
        }
        for &(offset, dtype, column) in &fields.singles {
            // SAFETY: the cubes were located, and each of their cells has this field.
            let field =
                |cell: *const u8| unsafe { from_raw_parts(cell.add(offset), dtype.bytes()) };
            let results = self.each_cube(cubes, count, |cell| [dtype.read(field(cell)); QUAD]);
            columns[column].0 = results.map(|lanes| lanes[0].to_bits());
        }
    }

    /// Interpolates what `read` returns for the cells of each cube.
    #[inline(always)]
    fn each_cube(
        &self,
        cubes: &Cubes,
        count: usize,
        read: impl Fn(*const u8) -> [f64; QUAD],
    ) -> [[f64; QUAD]; LANES] {
        let mut results = [[0.0; QUAD]; LANES];
        let next_x = if self.has_next[2] { self.cell_bytes } else { 0 };
        for (lane, result) in results.iter_mut().enumerate().take(count) {
            let first = std::ptr::with_exposed_provenance::<u8>(cubes.first.0[lane] as usize);
            let (next_z, next_y) = (cubes.next[0].0[lane] as usize, cubes.next[1].0[lane] as usize);
            let [along_z, along_y, along_x] = &cubes.fractions;
            let mut rows = [[0.0; QUAD]; 4];
            for (row, offset) in rows.iter_mut().zip([0, next_y, next_z, next_z + next_y]) {
                let cell = first.wrapping_add(offset);
                *row = between(read(cell), read(cell.wrapping_add(next_x)), along_x.float(lane));
            }
            // An axis that the grid lacks is skipped, since `a + 0 * (a - a)` turns -0.0 into 0.0.
            let [mut lower, b, mut upper, d] = rows;
            if self.axes[1] {
                lower = between(lower, b, along_y.float(lane));
                upper = between(upper, d, along_y.float(lane));
            }
            *result = if self.axes[0] { between(lower, upper, along_z.float(lane)) } else { lower };
        }
        let last = results[count - 1];
        results[count..].fill(last);
        results
    }
}

#[inline(always)]
fn between(a: [f64; QUAD], b: [f64; QUAD], fraction: f64) -> [f64; QUAD] {
    from_fn(|n| a[n] + fraction * (b[n] - a[n]))
}
