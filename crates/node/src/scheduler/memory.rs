//! Reserves the workspaces of steps in the node's memory pool.
//!
//! A step learns its size only as it runs. Two steps that each waited for the other's memory would
//! deadlock, so a large step that does not fit is postponed instead: it frees all that it has, and
//! the protocol starts it again later. That is not a failure of its simulation.
//!
//! The postponed step with the highest priority holds a claim on the memory that it needs. Other
//! accounts' large steps start only if they leave that memory free, or have a higher priority.
//! Running large steps of a lower priority are postponed at their next safepoint if it is not free.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stratus_kernel::Failure;
use stratus_protocol::{Account, MemoryPool, MemoryUse, Reservation};

/// A step is small if it needs at most the pool's capacity divided by this. A small step is never
/// postponed, because the pool's headroom covers a few of them. The storm model's steps need a few
/// megabytes.
const SMALL_STEP_DIVISOR: u64 = 32;
/// A postponed step loses its claim if it is not tried again within this time.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct StepMemory {
    pool: Arc<MemoryPool>,
    large_steps: Mutex<LargeSteps>,
}

#[derive(Default)]
struct LargeSteps {
    count: usize,
    claim: Option<Claim>,
}

/// The memory that a postponed step is waiting for.
#[derive(Clone, Copy)]
struct Claim {
    /// Its class and account. A lower class has a higher priority.
    owner: (i64, Account),
    bytes: u64,
    renewed: Instant,
}

/// The memory of one step. It is given back when this is dropped.
pub(super) struct Workspace {
    memory: Arc<StepMemory>,
    owner: (i64, Account),
    reservation: Reservation,
}

impl StepMemory {
    pub fn new(pool: Arc<MemoryPool>) -> Arc<StepMemory> {
        Arc::new(StepMemory { pool, large_steps: Mutex::default() })
    }

    pub fn workspace(self: &Arc<Self>, class: i64, account: Account) -> Workspace {
        let reservation = self.pool.reservation(MemoryUse::Steps);
        Workspace { memory: self.clone(), owner: (class, account), reservation }
    }

    fn is_large(&self, bytes: u64) -> bool {
        bytes > self.pool.capacity_bytes() / SMALL_STEP_DIVISOR
    }
}

impl Workspace {
    /// Grows to at least `bytes`, or says why the step must end.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), Failure> {
        let (held, pool) = (self.reservation.bytes(), &self.memory.pool);
        let bytes = bytes.max(held);
        if !self.memory.is_large(bytes) {
            if bytes > held {
                self.reservation.resize(bytes);
            }
            return Ok(());
        }
        if bytes > pool.capacity_bytes() {
            return Err(Failure::uncertain(format!(
                "the model ran out of memory (a step needs {} MiB, and a node has {} MiB for all \
                 its work). Reduce its reach, its fields or the transitions that it orders",
                bytes >> 20,
                pool.capacity_bytes() >> 20
            )));
        }
        let (mut large_steps, was_large) =
            (self.memory.large_steps.lock(), self.memory.is_large(held));
        large_steps.claim.take_if(|claim| claim.renewed.elapsed() > CLAIM_TIMEOUT);
        // A step that is already large gives way only to a higher priority.
        let ahead = large_steps.claim.filter(|Claim { owner, .. }| {
            owner.0 < self.owner.0 || owner.0 == self.owner.0 && *owner != self.owner && !was_large
        });
        let wanted = bytes - held + ahead.map_or(0, |claim| claim.bytes);
        let is_alone = ahead.is_none() && large_steps.count == usize::from(was_large);
        if !is_alone && wanted > pool.available_bytes() {
            let is_best = |claim: Claim| claim.owner == self.owner || self.owner.0 < claim.owner.0;
            if large_steps.claim.is_none_or(is_best) {
                large_steps.claim =
                    Some(Claim { owner: self.owner, bytes, renewed: Instant::now() });
            }
            return Err(Failure::postponed());
        }
        if !was_large {
            large_steps.count += 1;
            large_steps.claim.take_if(|claim| claim.owner == self.owner);
        }
        self.reservation.resize(bytes);
        Ok(())
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if self.memory.is_large(self.reservation.bytes()) {
            self.memory.large_steps.lock().count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use stratus_protocol::Priority;

    use super::super::fair_share::tests::step;
    use super::*;

    /// A step of `user` in a pool with a capacity of 3,000 bytes.
    fn start(memory: &Arc<StepMemory>, class: i64, user: u64) -> Workspace {
        let Priority::Step { account, .. } = step(class, user, user) else { unreachable!() };
        memory.workspace(class, account)
    }

    fn is_postponed(outcome: Result<(), Failure>) -> bool {
        outcome.is_err_and(|failure| failure.is_postponed)
    }

    #[test]
    fn a_step_fails_only_if_it_could_never_fit() {
        let memory = StepMemory::new(MemoryPool::new(4000));
        let (mut first, mut second) = (start(&memory, 0, 1), start(&memory, 0, 2));
        first.grow_to(3000).unwrap();
        second.grow_to(90).unwrap();
        assert!(is_postponed(second.grow_to(1000)));
        assert!(!first.grow_to(3001).unwrap_err().is_postponed);
    }

    #[test]
    fn a_postponed_step_goes_before_another_users_next_step() {
        let memory = StepMemory::new(MemoryPool::new(4000));
        let mut running = start(&memory, 0, 1);
        running.grow_to(2000).unwrap();
        assert!(is_postponed(start(&memory, 0, 2).grow_to(2000)));
        running.grow_to(2100).unwrap();
        drop(running);
        assert!(is_postponed(start(&memory, 0, 1).grow_to(2000)));
        start(&memory, 0, 2).grow_to(2000).unwrap();
        start(&memory, 0, 1).grow_to(2000).unwrap();
    }

    #[test]
    fn a_step_of_higher_priority_takes_the_memory_of_a_running_step() {
        let memory = StepMemory::new(MemoryPool::new(4000));
        let mut running = start(&memory, 0, 1);
        running.grow_to(2000).unwrap();
        assert!(is_postponed(start(&memory, -1, 2).grow_to(2000)));
        assert!(is_postponed(running.grow_to(0)));
        drop(running);
        start(&memory, -1, 2).grow_to(2000).unwrap();
    }
}
