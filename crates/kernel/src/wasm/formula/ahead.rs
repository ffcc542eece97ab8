//! Prefetches the arrays that a step passes over, a few lines at a time.
//!
//! A sparse step is limited by memory. A long burst of prefetches stalls the processor as loads would,
//! so the fold and the aggregate ask for a few between their loops, and the wait overlaps with those.

use crate::wasm::prefetch::prefetch;

/// What one call prefetches of each array.
const STEP_BYTES: usize = 768;
/// How far beyond the cells that are being aggregated the prefetches may be.
const MIN_LEAD_BYTES: usize = 2 << 10;
const MAX_LEAD_BYTES: usize = 12 << 10;

pub(super) struct Ahead {
    /// The start of each array, which is laid out as the region's cells are. It need not be valid.
    arrays: Vec<*const u8>,
    next_byte: usize,
    end_byte: usize,
}

impl Ahead {
    pub fn new(arrays: Vec<*const u8>) -> Ahead {
        Ahead { arrays, next_byte: 0, end_byte: MAX_LEAD_BYTES }
    }

    /// Prefetches the next lines of each array, unless that is too far ahead.
    #[inline(always)]
    pub fn advance(&mut self) {
        if self.next_byte < self.end_byte {
            for array in &self.arrays {
                prefetch(array.wrapping_add(self.next_byte), STEP_BYTES);
            }
            self.next_byte += STEP_BYTES;
        }
    }

    /// Notes that the aggregate has reached this byte of the region, and catches up with it.
    #[inline(always)]
    pub fn pass(&mut self, byte: usize) {
        self.end_byte = byte + MAX_LEAD_BYTES;
        self.advance();
        while self.next_byte < byte + MIN_LEAD_BYTES {
            self.advance();
        }
    }
}
