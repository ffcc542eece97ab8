//! Computes `state.interpolate(obs)` for all the items of a call at once.
//!
//! The arithmetic is `a + f * (b - a)` along x, then y, then z. The geometry is read from the
//! frame, which the module can change, so every address is checked.

use std::array::from_fn;

use stratus_grid::Origin;

use crate::Model;
use crate::wasm::abi::{MAX_ITEMS, slot};

/// The space that the results for one field take.
pub(super) const FIELD_BYTES: usize = 8 * MAX_ITEMS;

/// Interpolates `count` fields from `first` on at each item, and returns the results' address.
/// `None` means that the module asked for something impossible.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub(super) fn interpolate(
    model: &Model,
    memory: &mut [u8],
    [frame, results]: [usize; 2],
    [first, count]: [usize; 2],
) -> Option<u32> {
    let fields = Vec::from_iter(model.state.offsets().skip(first).take(count));
    (fields.len() == count && count > 0).then_some(())?;
    let slots: [i64; slot::PLANES + 2] =
        from_fn(|n| i64::from_le_bytes(memory[frame..].as_chunks().0[n]));
    let edges: [_; 3] = from_fn(|n| (slots[slot::FIRST_INDEX + n], slots[slot::LAST_INDEX + n]));
    // Along each axis: the last index that can be the lower of two cells, and the step to the upper.
    let last_low = edges.map(|(first, last)| last.wrapping_sub(1).max(first) as f64);
    let next = edges.map(|(first, last)| u32::from(first < last));
    let (row_bytes, cell_bytes) =
        (slots[slot::WINDOW_ROW_BYTES] as u32, model.state.bytes() as u32);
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
        for (index, &(field, offset)) in fields.iter().enumerate() {
            let (dtype, steps) = (field.dtype, [next[1] * row_bytes, next[2] * cell_bytes]);
            let mut rows = [0.0; 4];
            for (n, row) in rows.iter_mut().enumerate() {
                let start = planes[n / 2].wrapping_add(n as u32 % 2 * steps[0]) as usize + offset;
                let cells = memory.get(start..start + steps[1] as usize + dtype.bytes())?;
                let (a, b) = (dtype.read(cells), dtype.read(&cells[steps[1] as usize..]));
                *row = a + fractions[2] * (b - a);
            }
            // A trigger reads along exactly the axes that the user's grid has.
            let along = |axis: usize, a: f64, b: f64| match model.reach.read[axis] {
                0 => a,
                _ => a + fractions[axis] * (b - a),
            };
            let value = along(0, along(1, rows[0], rows[1]), along(1, rows[2], rows[3]));
            memory[results + 8 * (number * count + index)..][..8]
                .copy_from_slice(&value.to_le_bytes());
        }
    }
    Some(results as u32)
}
