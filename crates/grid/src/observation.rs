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
}

impl RowFormat {
    /// The format for a schema whose first three fields are z, y and x.
    pub fn new(grid: Grid, schema: &Schema) -> RowFormat {
        let mut fields = schema.offsets().map(|(field, offset)| (field.dtype, offset));
        let position = from_fn(|_| fields.next().expect("observations have z, y and x"));
        RowFormat { grid, position, field_bytes: schema.bytes(), takes_outside: false }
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
