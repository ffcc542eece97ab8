//! Computes `state.interpolate(obs)` for all the items of a call at once.
//!
//! The host does this because its vectors hold four fields, where WebAssembly's hold two. The
//! arithmetic is `a + f * (b - a)` along x, then y, then z.

use std::array::from_fn;

use stratus_grid::{Dtype, Origin};

use crate::Model;
use crate::wasm::abi::{MAX_ITEMS, slot};

/// The space that the results for one field take.
pub(super) const FIELD_BYTES: usize = 8 * MAX_ITEMS;

/// What the host knows about a sandbox's items and cells.
pub(super) struct Interpolator {
    frame: usize,
    results: usize,
    item_bytes: usize,
    cell_bytes: u32,
    /// The types and offsets of an item's z, y and x, and of a cell's fields.
    position: [(Dtype, usize); 3],
    fields: Vec<(Dtype, usize)>,
    /// Which axes the grid has. A trigger that interpolates reads along exactly those.
    axes: [bool; 3],
}

/// Where the cells around one plane's observations are. The module can change the frame that this
/// is read from, so every address is checked.
struct Neighbourhood {
    /// The addresses of the lower and the upper plane: first for an observation whose nearest cell
    /// is in the lower plane, and then for one whose nearest cell is in the upper.
    planes: [[u32; 2]; 2],
    /// The bytes for each index along y and x.
    strides: [u32; 2],
    /// The same, but zero along an axis that has only one cell.
    next: [u32; 2],
    /// The last index along each axis that can be the lower of two cells.
    last_low: [f64; 3],
}

/// The cells around one observation.
#[derive(Clone, Copy, Default)]
struct Corners {
    /// The address of the first in each of the two planes.
    lowest: [u32; 2],
    next: [u32; 2],
    /// How far the observation lies from the first, along each axis.
    fractions: [f64; 3],
}

impl Interpolator {
    pub fn new(model: &Model, frame: usize, results: usize) -> Interpolator {
        let mut columns = model.observation.offsets().map(|(f, at)| (f.dtype, Origin::BYTES + at));
        Interpolator {
            frame,
            results,
            item_bytes: Origin::BYTES + model.observation.bytes(),
            cell_bytes: model.state.bytes() as u32,
            position: from_fn(|_| columns.next().expect("observations have z, y and x")),
            fields: model.state.offsets().map(|(field, at)| (field.dtype, at)).collect(),
            axes: model.reach.read.map(|cells| cells > 0),
        }
    }

    /// Interpolates `count` fields from `first` at each item, and returns the results' address.
    /// `None` means that the module asked for something impossible.
    pub fn run(&self, memory: &mut [u8], first: usize, count: usize) -> Option<u32> {
        #[multiversion::multiversion(targets("x86_64+avx2"))]
        fn run(this: &Interpolator, memory: &mut [u8], first: usize, count: usize) -> Option<u32> {
            match (this.fields.get(first..first + count)?.first()?.0, count) {
                (Dtype::F4, 4) => this.each_item::<4>(memory, first, Dtype::F4),
                (Dtype::F4, 2) => this.each_item::<2>(memory, first, Dtype::F4),
                (Dtype::F4, 1) => this.each_item::<1>(memory, first, Dtype::F4),
                (Dtype::F8, 2) => this.each_item::<2>(memory, first, Dtype::F8),
                (dtype, 1) => this.each_item::<1>(memory, first, dtype),
                _ => None,
            }
        }
        run(self, memory, first, count)
    }

    #[inline(always)]
    fn each_item<const N: usize>(
        &self,
        memory: &mut [u8],
        first: usize,
        dtype: Dtype,
    ) -> Option<u32> {
        let near = self.neighbourhood(memory, self.fields[first].1 as u32);
        let items = self.slot(memory, slot::ITEMS) as u32 as usize;
        let results = self.results + first * FIELD_BYTES;
        let count = MAX_ITEMS.min(self.slot(memory, slot::COUNT) as usize);
        let items = memory.get(items..items + count * self.item_bytes)?;
        // In a single loop, the dependency chain from position to value would be too long for the
        // processor to overlap many items.
        let mut found = [Corners::default(); MAX_ITEMS];
        for (corners, item) in found.iter_mut().zip(items.chunks_exact(self.item_bytes)) {
            *corners = near.corners(item, self.position(item));
        }
        for (number, corners) in found[..count].iter().enumerate() {
            let mut values = corners.face::<N>(memory, 0, dtype, self.axes[1])?;
            if self.axes[0] {
                let upper = corners.face(memory, 1, dtype, self.axes[1])?;
                values = between(values, upper, corners.fractions[0]);
            }
            let result = &mut memory[results + number * 8 * N..][..8 * N];
            result.copy_from_slice(values.map(f64::to_le_bytes).as_flattened());
        }
        Some(results as u32)
    }

    fn slot(&self, memory: &[u8], slot: usize) -> i64 {
        i64::from_le_bytes(memory[self.frame..].as_chunks().0[slot])
    }

    fn neighbourhood(&self, memory: &[u8], field_offset: u32) -> Neighbourhood {
        let first: [i64; 3] = from_fn(|axis| self.slot(memory, slot::FIRST_INDEX + axis));
        let last: [i64; 3] = from_fn(|axis| self.slot(memory, slot::LAST_INDEX + axis));
        let has_next = |axis: usize| first[axis] < last[axis];
        let plane = |slot| (self.slot(memory, slot) as u32).wrapping_add(field_offset);
        let strides = [self.slot(memory, slot::WINDOW_ROW_BYTES) as u32, self.cell_bytes];
        Neighbourhood {
            planes: [slot::PLANES, slot::PLANES - 1]
                .map(|low| [low, low + usize::from(has_next(0))].map(plane)),
            strides,
            next: from_fn(|n| if has_next(1 + n) { strides[n] } else { 0 }),
            last_low: from_fn(|axis| last[axis].wrapping_sub(1).max(first[axis]) as f64),
        }
    }

    #[inline(always)]
    fn position(&self, item: &[u8]) -> [f64; 3] {
        match (self.position, item[Origin::BYTES..].first_chunk::<12>()) {
            ([(Dtype::F4, _), (Dtype::F4, _), (Dtype::F4, _)], Some(bytes)) => {
                from_fn(|axis| f32::from_le_bytes(bytes.as_chunks().0[axis]).into())
            }
            ([z, y, x], _) => {
                [z.0.read(&item[z.1..]), y.0.read(&item[y.1..]), x.0.read(&item[x.1..])]
            }
        }
    }
}

impl Neighbourhood {
    #[inline(always)]
    fn corners(&self, item: &[u8], position: [f64; 3]) -> Corners {
        // The nearest cell is the lower of the two along an axis, or one beyond it.
        let (mut fractions, mut beyond) = ([0.0; 3], [0; 3]);
        for axis in 0..3 {
            let (floor, last) = (position[axis].floor(), self.last_low[axis]);
            let low = if floor < last { floor } else { last };
            fractions[axis] = position[axis] - low;
            beyond[axis] = u32::from(position[axis] + 0.5 >= low + 1.0);
        }
        let along = |n: usize| {
            let nearest = u32::from_le_bytes(item.as_chunks().0[n]);
            nearest.wrapping_sub(beyond[1 + n]).wrapping_mul(self.strides[n])
        };
        let in_plane = along(0).wrapping_add(along(1));
        let planes = self.planes[beyond[0] as usize];
        let lowest = [planes[0].wrapping_add(in_plane), planes[1].wrapping_add(in_plane)];
        Corners { lowest, next: self.next, fractions }
    }
}

impl Corners {
    /// The values in the lower or the upper plane.
    #[inline(always)]
    fn face<const N: usize>(
        &self,
        memory: &[u8],
        plane: usize,
        dtype: Dtype,
        has_y: bool,
    ) -> Option<[f64; N]> {
        let low = self.row(memory, self.lowest[plane], dtype)?;
        if !has_y {
            return Some(low);
        }
        let high = self.row(memory, self.lowest[plane].wrapping_add(self.next[0]), dtype)?;
        Some(between(low, high, self.fractions[1]))
    }

    #[inline(always)]
    fn row<const N: usize>(&self, memory: &[u8], start: u32, dtype: Dtype) -> Option<[f64; N]> {
        let (start, next, size) = (start as usize, self.next[1] as usize, dtype.bytes());
        let cells = memory.get(start..start + next + N * size)?;
        let (low, high) = (&cells[..N * size], &cells[next..][..N * size]);
        let (mut a, mut b) = ([0.0; N], [0.0; N]);
        for field in 0..N {
            a[field] = dtype.read(&low[field * size..]);
            b[field] = dtype.read(&high[field * size..]);
        }
        Some(between(a, b, self.fractions[2]))
    }
}

#[inline(always)]
fn between<const N: usize>(a: [f64; N], b: [f64; N], f: f64) -> [f64; N] {
    from_fn(|field| a[field] + f * (b[field] - a[field]))
}
