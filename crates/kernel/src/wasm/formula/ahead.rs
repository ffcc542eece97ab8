//! Prefetches the cells that the aggregate and the sink are about to need, while the fold is busy with
//! arithmetic.
//!
//! Those do too little for each byte to hide the wait for memory, and a burst of prefetches stalls the
//! processor as loads would. So the fold asks for a little of each array with each spread.

use crate::wasm::prefetch::prefetch;

/// The most that one spread asks for.
const MAX_STEP_BYTES: usize = 128;

/// The addresses need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Ahead {
    /// The old cells that the trigger will read next, and two arrays of the sink.
    arrays: [*const u8; 3],
    done_bytes: usize,
    step_bytes: usize,
}

impl Ahead {
    /// Prefetches `arrays` at such a pace that `all_bytes` of each would take this many `spreads`.
    pub fn new(arrays: [*const u8; 3], all_bytes: usize, spreads: usize) -> Ahead {
        let step_bytes = all_bytes.div_ceil(spreads.max(1)).min(MAX_STEP_BYTES);
        Ahead { arrays, done_bytes: 0, step_bytes }
    }

    /// With vectors of `N` lanes. Those of AVX2 make the sink so slow that it hides its own waits.
    #[inline(always)]
    pub fn advance<const N: usize>(&mut self) {
        for array in &self.arrays[..if N < 8 { 1 } else { 3 }] {
            prefetch(array.wrapping_add(self.done_bytes), MAX_STEP_BYTES);
        }
        self.done_bytes += self.step_bytes;
    }
}
