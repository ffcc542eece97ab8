//! How much of its arena a model may use.
//!
//! A module fills its arena between two safepoints, so the memory has to be reserved first. Most
//! models use almost none. So the arena begins small, and a step that fills it is taken again with
//! twice as much. Only a step that fills the largest arena fails, so no outcome depends on this.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

pub(super) const MAX_ARENA_BYTES: usize = 32 << 20;
const MIN_ARENA_BYTES: usize = 1 << 20;

/// The size of the arena of a kernel's next step.
pub(super) struct ArenaSize(AtomicUsize);

impl Default for ArenaSize {
    fn default() -> ArenaSize {
        ArenaSize(MIN_ARENA_BYTES.into())
    }
}

impl ArenaSize {
    /// Records that a step has filled an arena of `bytes`.
    pub fn note_full(&self, bytes: usize) {
        self.0.fetch_max((2 * bytes).min(MAX_ARENA_BYTES), SeqCst);
    }

    /// Calls `step` with the arena's size, and again whenever it fails and the arena has grown.
    pub fn retry<T, E>(&self, mut step: impl FnMut(usize) -> Result<T, E>) -> Result<T, E> {
        loop {
            let bytes = self.0.load(SeqCst);
            let outcome = step(bytes);
            if outcome.is_ok() || self.0.load(SeqCst) == bytes {
                return outcome;
            }
        }
    }
}
