//! Prefetches the cells that the aggregate is about to need, while the fold is busy with arithmetic.
//!
//! The aggregate does too little for each byte to hide the wait for memory, and a burst of prefetches
//! stalls the processor as loads would. So the fold asks for one line of each array with each spread.

use crate::wasm::prefetch::prefetch;

const LINE_BYTES: usize = 64;

/// The next line of the new cells, and of the old cells that the trigger will read next. The addresses
/// need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Ahead(pub [*const u8; 2]);

impl Ahead {
    #[inline(always)]
    pub fn advance(&mut self) {
        for line in &mut self.0 {
            prefetch(*line, LINE_BYTES);
            *line = line.wrapping_add(LINE_BYTES);
        }
    }
}
