//! Computes `state.interpolate(obs)` for all the items of a call at once.
//!
//! The arithmetic is `a + f * (b - a)` along x, then y, then z. The geometry is read from the
//! frame, which the module can change, so every address is checked.

use std::array::from_fn;

use stratus_grid::{Dtype, Origin};

use crate::Model;
use crate::wasm::abi::{MAX_ITEMS, Word, slot};

/// The space that the results for one field take.
pub(super) const FIELD_BYTES: usize = 8 * MAX_ITEMS;

/// The type and the offset of each field of the state, which an ensemble has hundreds of.
pub(super) struct Layout {
    fields: Vec<(Dtype, usize)>,
    cell_bytes: usize,
}

impl Layout {
    pub fn of(model: &Model) -> Layout {
        let fields = model.state.offsets().map(|(field, offset)| (field.dtype, offset)).collect();
        Layout { fields, cell_bytes: model.state.bytes() }
    }
}

/// Interpolates `count` fields from `first` on at each item, and returns the results' address.
/// `None` means that the module asked for something impossible.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub(super) fn interpolate(
    (model, layout): (&Model, &Layout),
    memory: &mut [u8],
    [frame, results]: [usize; 2],
    [first, count]: [usize; 2],
) -> Option<u32> {
    let fields = layout.fields.get(first..)?.get(..count)?;
    let (&(dtype, offset), mut values) = (fields.first()?, vec![[0; 8]; count]);
    fields.iter().all(|it| it.0 == dtype).then_some(())?;
    let slots: [i64; slot::PLANES + 2] =
        from_fn(|n| i64::from_le_bytes(memory[frame..].as_chunks().0[n]));
    let edges: [_; 3] = from_fn(|n| (slots[slot::FIRST_INDEX + n], slots[slot::LAST_INDEX + n]));
    // Along each axis: the last index that can be the lower of two cells, and the step to the upper.
    let last_low = edges.map(|(first, last)| last.wrapping_sub(1).max(first) as f64);
    let next = edges.map(|(first, last)| u32::from(first < last));
    let (row_bytes, cell_bytes) = (slots[slot::WINDOW_ROW_BYTES] as u32, layout.cell_bytes as u32);
    let mut columns = model.observation.offsets().map(|(it, at)| (it.dtype, Origin::BYTES + at));
    let positions = [columns.next()?, columns.next()?, columns.next()?];
    let (results, item_bytes) =
        (results + first * FIELD_BYTES, Origin::BYTES + model.observation.bytes());

    for number in 0..MAX_ITEMS.min(slots[slot::COUNT] as usize) {
        let start = slots[slot::ITEMS] as u32 as usize + number * item_bytes;
        let item = memory.get(start..start + item_bytes)?;
        // Along each axis, the nearest cell is either the lower of the two or one beyond it.
        let (mut fractions, mut beyond) = ([0.0; 3], [0; 3]);
        for (axis, (dtype, offset)) in positions.into_iter().enumerate() {
            // Beyond an edge, the edge's own cell stands in.
            let (position, last) = (dtype.read(&item[offset..]), last_low[axis]);
            let position = position.max(edges[axis].0 as f64).min(edges[axis].1 as f64);
            let low = if position.floor() < last { position.floor() } else { last };
            (fractions[axis], beyond[axis]) =
                (position - low, u32::from(position + 0.5 >= low + 1.0));
        }
        let low = |n: usize| u32::from_le_bytes(item.as_chunks().0[n]).wrapping_sub(beyond[1 + n]);
        let corner = low(0).wrapping_mul(row_bytes).wrapping_add(low(1).wrapping_mul(cell_bytes));
        let plane = |n: u32| slots[slot::PLANES + (n * next[0]) as usize - beyond[0] as usize];
        let planes = [0, 1].map(|n| corner.wrapping_add(plane(n) as u32));
        let (row, cell) = (next[1] * row_bytes, (next[2] * cell_bytes) as usize);
        let mut corners = [&memory[..0]; 8];
        for (n, corner) in corners.iter_mut().enumerate() {
            let start = planes[n / 4].wrapping_add(n as u32 / 2 % 2 * row) as usize + n % 2 * cell;
            *corner = memory.get(start + offset..)?.get(..count * dtype.bytes())?;
        }
        // A trigger reads along exactly the axes that the user's grid has.
        let fractions = from_fn(|n| (n == 2 || model.reach.read[n] > 0).then_some(fractions[n]));
        match dtype {
            Dtype::F4 => blend(corners, fractions, &mut values, |it| f32::from_le_bytes(it).into()),
            Dtype::F8 => blend(corners, fractions, &mut values, f64::from_le_bytes),
            Dtype::I4 => blend(corners, fractions, &mut values, |it| i32::from_le_bytes(it).into()),
            Dtype::I8 => blend(corners, fractions, &mut values, |it| i64::from_le_bytes(it) as f64),
        }
        memory[results + 8 * number * count..][..8 * count].copy_from_slice(values.as_flattened());
    }
    Some(results as u32)
}

/// Interpolates each field between the corners of a cell, which are in C order.
#[inline(always)]
fn blend<const BYTES: usize>(
    corners: [&[u8]; 8],
    fractions: [Option<f64>; 3],
    values: &mut [Word],
    read: impl Fn([u8; BYTES]) -> f64,
) {
    let along = |axis: usize, a: f64, b: f64| fractions[axis].map_or(a, |it| a + it * (b - a));
    let corners = corners.map(|it| &it.as_chunks::<BYTES>().0[..values.len()]);
    for (field, value) in values.iter_mut().enumerate() {
        let row = |n: usize| along(2, read(corners[n][field]), read(corners[n + 1][field]));
        *value = along(0, along(1, row(0), row(2)), along(1, row(4), row(6))).to_le_bytes();
    }
}
