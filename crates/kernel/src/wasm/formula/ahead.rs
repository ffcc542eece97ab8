//! Prefetches the cells that the aggregate is about to need, while the fold is busy with arithmetic.
//!
//! The aggregate does too little for each byte to hide the wait for memory, and a burst of prefetches
//! stalls the processor as loads would. So the fold asks for one line of each array with each spread.

use crate::wasm::prefetch::prefetch;

const LINE_BYTES: usize = 64;

/// The next line of the new cells, and of the old cells that the trigger will read next. The addresses
/// need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Ahead {
    pub all: [*const u8; 4],
    pub count: usize,
    pub step: usize,
    pub at: usize,
}

impl Ahead {
    #[inline(always)]
    pub fn advance(&mut self) {
        for n in 0..4 {
            if n < self.count {
                prefetch(self.all[n].wrapping_add(self.at), LINE_BYTES);
                if self.step > 64 {
                    prefetch(self.all[n].wrapping_add(self.at + 64), LINE_BYTES);
                }
            }
        }
        self.at += self.step;
    }
}
