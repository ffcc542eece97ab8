//! Keeps a node's unusually large steps from exhausting its memory between them.
//!
//! The out-of-memory killer's signal looks like an operator's, so such a crash could not be
//! attributed to a simulation. The step fails instead, as any does that runs out of memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use stratus_kernel::Failure;

/// A step that needs less than this is not counted. The storm model's need a few megabytes.
const SMALL_STEP_BYTES: usize = 64 << 20;
/// Nodes that share a machine are each told of a part of its memory, but seldom all use theirs.
const MIN_BUDGET_BYTES: usize = 1 << 30;

pub(super) struct StepMemory {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

/// What one step has taken from the budget. It is given back when this is dropped.
pub(super) struct Reservation {
    budget: Arc<StepMemory>,
    bytes: usize,
}

impl StepMemory {
    pub fn new(node_bytes: u64) -> Arc<StepMemory> {
        let limit_bytes = MIN_BUDGET_BYTES.max(node_bytes as usize / 2);
        Arc::new(StepMemory { limit_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn reservation(self: &Arc<Self>) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0 }
    }
}

impl Reservation {
    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Failure> {
        if bytes <= self.bytes.max(SMALL_STEP_BYTES) {
            return Ok(());
        }
        let (StepMemory { limit_bytes, used_bytes }, more) = (&*self.budget, bytes - self.bytes);
        let fit = |used| Some(used + more).filter(|total| total <= limit_bytes);
        used_bytes.fetch_update(Relaxed, Relaxed, fit).map_err(|_| {
            Failure::uncertain(format!(
                "the model ran out of memory (a step needs {} MiB, and a node's large steps share \
                 {} MiB). Reduce its reach, its fields or the transitions that it orders",
                bytes >> 20,
                limit_bytes >> 20
            ))
        })?;
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_steps_share_half_the_memory_and_small_ones_always_run() {
        let budget = StepMemory::new(4 << 30);
        let (mut first, mut second) = (budget.reservation(), budget.reservation());
        first.grow_to(1 << 30).unwrap();
        first.grow_to(2 << 30).unwrap();
        second.grow_to(SMALL_STEP_BYTES).unwrap();
        assert!(!second.grow_to(1 << 30).unwrap_err().certain);
        drop(first);
        second.grow_to(1 << 30).unwrap();
    }
}
