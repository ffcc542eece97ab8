//! Observations as rows of bytes: an [`Origin`], then z, y, x, then the model's own fields.

use std::array::from_fn;

use serde::{Deserialize, Serialize};

use crate::{Cell, Dtype, Grid, Schema};

/// Where an observation came from. Folds that depend on order take observations in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin(u64);

impl Origin {
    /// The size of an origin at the start of a row.
    pub const BYTES: usize = 8;
    /// A batch has at most this many rows.
    pub const MAX_ROWS: usize = 1 << 24;

    /// Row number `row` of the batch numbered `sequence`.
    #[inline]
    pub fn new(sequence: u64, row: u32) -> Origin {
        assert!((row as usize) < Origin::MAX_ROWS && sequence >> 40 == 0);
        Origin(sequence << 24 | u64::from(row))
    }

    /// The origin at the start of `row`.
    #[inline]
    pub fn of(row: &[u8]) -> Origin {
        Origin(u64::from_le_bytes(*row.first_chunk().expect("a row starts with its origin")))
    }

    /// The batch's number.
    #[inline]
    pub fn sequence(self) -> u64 {
        self.0 >> 24
    }

    /// The row's position in its batch.
    #[inline]
    pub fn row(self) -> u32 {
        self.0 as u32 & 0xff_ffff
    }

    /// Its encoding at the start of a row.
    #[inline]
    pub fn to_bytes(self) -> [u8; Origin::BYTES] {
        self.0.to_le_bytes()
    }
}

/// The layout of a row, and the grid on which its position lies.
#[derive(Clone, Copy, Debug)]
pub struct RowFormat {
    grid: Grid,
    position: [(Dtype, usize); 3],
    field_bytes: usize,
    takes_outside: bool,
    /// If the position is three `f4`, a limit for each up to which it needs no rule for an edge.
    plain_ends: Option<[f32; 3]>,
}

impl RowFormat {
    /// The format for a schema whose first three fields are z, y and x.
    pub fn new(grid: Grid, schema: &Schema) -> RowFormat {
        let mut fields = schema.offsets().map(|(field, offset)| (field.dtype, offset));
        let position = from_fn(|_| fields.next().expect("observations have z, y and x"));
        let plain_ends = (position == [0, 4, 8].map(|offset| (Dtype::F4, offset)))
            .then(|| grid.shape().map(|length| (length - 1).min(1 << f32::MANTISSA_DIGITS) as f32));
        RowFormat { grid, position, field_bytes: schema.bytes(), takes_outside: false, plain_ends }
    }

    /// The same format, in which a position may or may not lie beyond an edge of the grid.
    pub fn taking_outside(self, takes_outside: bool) -> RowFormat {
        RowFormat { takes_outside, ..self }
    }

    /// The grid that the observations lie on.
    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    /// The size of an observation's fields, without its origin.
    pub fn field_bytes(&self) -> usize {
        self.field_bytes
    }

    /// The size of a whole row.
    pub fn row_bytes(&self) -> usize {
        Origin::BYTES + self.field_bytes
    }

    /// Every byte of a gap has this value. A position with such bytes is a NaN or -1.
    pub const GAP_BYTE: u8 = 0xff;

    /// Whether `fields` only hold the place of a dropped row, so that later rows keep their numbers.
    #[inline]
    pub fn is_gap(fields: &[u8]) -> bool {
        fields.iter().all(|&byte| byte == RowFormat::GAP_BYTE)
    }

    /// The cell nearest to the observation with these `fields`, or `None` if it is off the grid.
    /// An axis of `n` cells takes positions from 0 to `n - 1`, or up to `n` if it is periodic. If the
    /// format takes positions beyond an edge, their nearest cell is on that edge.
    #[inline(always)]
    pub fn nearest(&self, fields: &[u8]) -> Option<Cell> {
        if let (Some(ends), [z, y, x, ..]) = (self.plain_ends, fields.as_chunks().0) {
            let (z, y, x) =
                (f32::from_le_bytes(*z), f32::from_le_bytes(*y), f32::from_le_bytes(*x));
            let is_plain = |place: f32, axis: usize| (0.0 <= place) & (place <= ends[axis]);
            // Doubling is exact, where adding a half would round.
            let index = |place: f32| ((2.0 * place) as i32 as u32).div_ceil(2);
            if is_plain(z, 0) & is_plain(y, 1) & is_plain(x, 2) {
                return Some([index(z), index(y), index(x)]);
            }
        }
        self.nearest_by_rule(fields)
    }

    #[inline]
    fn nearest_by_rule(&self, fields: &[u8]) -> Option<Cell> {
        let mut cell = [0; 3];
        for (axis, &(dtype, offset)) in self.position.iter().enumerate() {
            let (place, length) = (dtype.read(&fields[offset..]), self.grid.shape()[axis]);
            let end = if self.grid.periodic()[axis] { length } else { length - 1 };
            if !(0.0..=f64::from(end)).contains(&place) {
                let is_taken = self.takes_outside && end < length && place.is_finite();
                cell[axis] = is_taken.then_some(if place < 0.0 { 0 } else { end })?;
                continue;
            }
            let index = (place + 0.5) as u32;
            cell[axis] = if index == length { 0 } else { index };
        }
        Some(cell)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Field;

    #[test]
    fn the_short_way_for_f4_gives_the_cell_of_the_rule() {
        let schema = Schema(["z", "y", "x"].map(|name| Field::new(name, Dtype::F4)).into());
        for length in [1, 2, 100, (1 << 23) + 3, (1 << 24) + 4, 1 << 30] {
            let end = length as f32;
            let marks = [-0.0, 0.5, 1.5, end / 2.0, end - 1.5, end - 1.0, end - 0.5, end, f32::NAN];
            let places = marks.map(|it| [it.next_down(), it, it.next_up()]);
            for (axis, periodic) in (0..3).flat_map(|axis| [(axis, false), (axis, true)]) {
                let shape = from_fn(|it| if it == axis { length } else { 3 });
                let format = RowFormat::new(Grid::new(shape, [periodic; 3]).unwrap(), &schema);
                for &place in places.as_flattened() {
                    let row: [_; 3] = from_fn(|it| if it == axis { place } else { 1.25 });
                    let row = row.map(f32::to_le_bytes).concat();
                    assert_eq!(format.nearest(&row), format.nearest_by_rule(&row), "{place}");
                }
            }
        }
    }
}
