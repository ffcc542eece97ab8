//! Divides the observations of a plane, from all their sets, into columns.

use super::program::LANES;
use crate::wasm::lane::LINE_LANES;
use crate::{Input, Observations};

pub(super) struct Feed<'a> {
    sets: &'a [Observations],
    z: u32,
    /// What is left of the current set.
    rows: &'a [u8],
    row_bytes: usize,
}

impl<'a> Feed<'a> {
    /// On a periodic axis, `z` may lie beyond the edge of the grid.
    pub fn new(input: &Input<'a>, z: i64, row_bytes: usize) -> Feed<'a> {
        let z = z.rem_euclid(input.grid.shape()[0].into()) as u32;
        Feed { sets: input.observations, z, rows: &[], row_bytes }
    }

    /// The rows of the next column, and their number. The last is repeated to fill the widest vector.
    #[inline(always)]
    pub fn next<'b>(&mut self, buffer: &'b mut Vec<u8>) -> Option<(&'b [u8], usize)>
    where
        'a: 'b,
    {
        self.refill();
        match self.rows.split_off(..LANES * self.row_bytes) {
            Some(rows) => Some((rows, LANES)),
            None => self.collect(buffer),
        }
    }

    /// Moves on to the next set that has rows, if this one has none. Returns whether any are left.
    #[inline(always)]
    fn refill(&mut self) -> bool {
        while self.rows.is_empty()
            && let Some(set) = self.sets.split_off_first()
        {
            self.rows = set.rows_in_plane(self.z);
        }
        !self.rows.is_empty()
    }

    fn collect<'b>(&mut self, buffer: &'b mut Vec<u8>) -> Option<(&'b [u8], usize)> {
        buffer.clear();
        while let room @ 1.. = LANES * self.row_bytes - buffer.len()
            && self.refill()
        {
            buffer.extend_from_slice(self.rows.split_off(..room.min(self.rows.len()))?);
        }
        let (count, last) =
            (buffer.len() / self.row_bytes, buffer.len().checked_sub(self.row_bytes)?);
        for _ in count..count.next_multiple_of(LINE_LANES) {
            buffer.extend_from_within(last..last + self.row_bytes);
        }
        Some((buffer, count))
    }
}
