//! Where a program for rows finds its inputs, and puts its results.
//!
//! A *row* is an array of packed items, one for each cell, whose address is given with each call.

use stratus_grid::Dtype;

/// One field of a row's items. A float32 is widened when it is read, and rounded when it is written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Access {
    pub row: usize,
    pub item_bytes: usize,
    /// The bytes from the start of a cell's item. If items have one field, it may be another item's.
    pub offset: usize,
    pub dtype: Dtype,
}

impl Access {
    /// A row whose items have only one field.
    pub fn whole(row: usize, dtype: Dtype) -> Access {
        Access { row, item_bytes: dtype.bytes(), offset: 0, dtype }
    }

    /// Fills `lanes` from item `first` on.
    ///
    /// # Safety
    ///
    /// The row must have those items.
    #[inline(always)]
    pub unsafe fn read(&self, rows: &[*mut u8], first: usize, lanes: &mut [u64]) {
        let pairs = lanes.iter_mut().zip(self.addresses(rows, first));
        // SAFETY: the caller's guarantee.
        unsafe {
            match self.dtype {
                Dtype::F4 => pairs.for_each(|(lane, at)| {
                    *lane = f64::from(f32::from_le_bytes(*at.cast())).to_bits();
                }),
                Dtype::I4 => pairs.for_each(|(to, at)| *to = u32::from_le_bytes(*at.cast()).into()),
                _ => pairs.for_each(|(lane, at)| *lane = u64::from_le_bytes(*at.cast())),
            }
        }
    }

    /// The inverse of [`read`](Self::read).
    ///
    /// # Safety
    ///
    /// Likewise.
    #[inline(always)]
    pub unsafe fn write(&self, rows: &[*mut u8], first: usize, lanes: &[u64]) {
        let pairs = lanes.iter().zip(self.addresses(rows, first));
        // SAFETY: the caller's guarantee.
        unsafe {
            match self.dtype {
                Dtype::F4 => pairs.for_each(|(&lane, at)| {
                    *at.cast() = (f64::from_bits(lane) as f32).to_le_bytes();
                }),
                Dtype::I4 => pairs.for_each(|(&lane, at)| *at.cast() = (lane as u32).to_le_bytes()),
                _ => pairs.for_each(|(lane, at)| *at.cast() = lane.to_le_bytes()),
            }
        }
    }

    #[inline(always)]
    fn addresses(self, rows: &[*mut u8], first: usize) -> impl Iterator<Item = *mut u8> + use<> {
        let start = rows[self.row].wrapping_add(self.offset);
        (first..usize::MAX).map(move |item| start.wrapping_add(item * self.item_bytes))
    }
}
