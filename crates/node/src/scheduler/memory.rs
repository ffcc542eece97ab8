//! Reserves the workspaces of steps in the node's memory pool. A compiler's process counts as one.
//!
//! A step learns its size only as it runs. Two steps that each waited for the other's memory would
//! deadlock, so a step that does not fit is postponed instead: it frees all that it has, and the
//! protocol starts it again later. That is not a failure of its simulation.
//!
//! The pool's headroom covers a few small steps, which are *exempt*. Every other step must fit,
//! unless it is the only such step. That one has no step to wait for, but a large step must still fit
//! beside the open iterations. If it does not, it is *crowded out*, and the leader makes room.
//!
//! The postponed step with the highest priority holds a claim on the memory that it needs. Other
//! accounts' steps start only if they leave that memory free, or have a higher priority. Running
//! steps of a lower priority are postponed at their next safepoint if it is not free.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stratus_kernel::Failure;
use stratus_protocol::ledger::small_step_bytes;
use stratus_protocol::{Account, MemoryPool, MemoryUse, Reservation};

/// Exempt steps together may take the pool's capacity divided by this. The steps of a priority
/// above 0 may take as much again.
const EXEMPT_DIVISOR: u64 = 8;
/// A postponed step loses its claim if it is not tried again within this time.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest that a step waits for the caches to make room, and how often it looks.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
const EVICTION_POLL_PERIOD: Duration = Duration::from_millis(1);

pub(crate) struct JobMemory {
    pool: Arc<MemoryPool>,
    cores: usize,
    steps: Mutex<Steps>,
}

#[derive(Default)]
struct Steps {
    /// The number and the memory of the exempt steps of each class and user.
    exempt: BTreeMap<(i64, u64), (usize, u64)>,
    /// The number of other steps that hold memory.
    fitted: usize,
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
    memory: Arc<JobMemory>,
    owner: (i64, Account),
    reservation: Reservation,
    is_exempt: bool,
    is_helper: bool,
}

impl JobMemory {
    pub fn new(pool: Arc<MemoryPool>, cores: usize) -> Arc<JobMemory> {
        Arc::new(JobMemory { pool, cores, steps: Mutex::default() })
    }

    pub(super) fn workspace(self: &Arc<Self>, owner: (i64, Account), of: MemoryUse) -> Workspace {
        Workspace {
            memory: self.clone(),
            owner,
            reservation: self.pool.reservation(of),
            is_exempt: true,
            is_helper: of == MemoryUse::Helpers,
        }
    }

    /// Gives the caches time to free the memory that a step has just reserved. The node's thread
    /// never waits for a step, so this cannot deadlock.
    fn await_eviction(&self) {
        if self.pool.request_eviction() {
            let deadline = Instant::now() + EVICTION_TIMEOUT;
            while self.pool.needs_eviction() && Instant::now() < deadline {
                std::thread::sleep(EVICTION_POLL_PERIOD);
            }
        }
    }
}

impl Workspace {
    pub fn capacity_bytes(&self) -> u64 {
        self.memory.pool.capacity_bytes()
    }

    /// Grows to at least `bytes`, or says why the step must end.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), Failure> {
        let held = self.reservation.bytes();
        if self.is_exempt && bytes <= held {
            return Ok(());
        }
        let (bytes, memory) = (bytes.max(held), self.memory.clone());
        if bytes > memory.pool.capacity_bytes() {
            let message = format!(
                "the model ran out of memory (a step needs {} MiB, and a node has {} MiB for all \
                 its work). Reduce its reach, its fields or the transitions that it orders",
                bytes >> 20,
                memory.pool.capacity_bytes() >> 20
            );
            return Err(Failure { needed_bytes: Some(bytes), ..Failure::uncertain(message) });
        }
        let mut steps = memory.steps.lock();
        self.leave(&mut steps);
        let is_exempt = self.is_exempt && self.may_be_exempt(&steps, bytes);
        let outcome = if is_exempt { Ok(()) } else { self.fit(&mut steps, bytes) };
        if outcome.is_ok() {
            self.is_exempt = is_exempt;
            self.reservation.resize(bytes);
        }
        self.enter(&mut steps);
        drop(steps);
        outcome?;
        // New states arrive while a step runs, so it can be crowded out without growing.
        let is_large = bytes > small_step_bytes(memory.pool.limit_bytes());
        let compiler_bytes =
            if self.is_helper && memory.pool.needs_loan(bytes) { bytes } else { 0 };
        let crowded_bytes =
            || is_large.then(|| memory.pool.crowded_bytes(compiler_bytes)).flatten();
        if crowded_bytes().is_some() {
            // Idle simulations may hold some of that memory.
            memory.pool.make_eviction_due();
            memory.await_eviction();
        } else if bytes > held && !is_exempt {
            memory.await_eviction();
        }
        if self.is_helper && bytes > held {
            memory.pool.release_pages_for_helpers();
        }
        crowded_bytes().map_or(Ok(()), |bytes| Err(Failure::crowded_out(bytes)))
    }

    /// A user has one exempt step for each core, so paused steps leave the headroom to other users.
    fn may_be_exempt(&self, others: &Steps, bytes: u64) -> bool {
        let (JobMemory { pool, cores, .. }, class) = (&*self.memory, self.owner.0);
        let alike = others.exempt.iter().filter(|((other, _), _)| (*other < 0) == (class < 0));
        let taken: u64 = alike.map(|(_, (_, bytes))| bytes).sum();
        bytes <= small_step_bytes(pool.limit_bytes())
            && taken + bytes <= pool.capacity_bytes() / EXEMPT_DIVISOR
            && others.exempt.get(&self.user()).is_none_or(|(count, _)| count < cores)
    }

    /// Postpones the step unless it fits beside the `others`.
    fn fit(&self, others: &mut Steps, bytes: u64) -> Result<(), Failure> {
        let (held, pool) = (self.reservation.bytes(), &self.memory.pool);
        others.claim.take_if(|claim| claim.renewed.elapsed() > CLAIM_TIMEOUT);
        // A step that has been fitted gives way only to a higher priority.
        let ahead = others.claim.filter(|Claim { owner, .. }| {
            owner.0 < self.owner.0
                || owner.0 == self.owner.0 && *owner != self.owner && self.is_exempt
        });
        let wanted = bytes - held + ahead.map_or(0, |claim| claim.bytes);
        let is_alone = ahead.is_none() && others.fitted == 0;
        // Runs that were admitted since the step began cannot wait, so the step gives way to them.
        if !is_alone && (wanted > pool.available_bytes() || pool.is_overcommitted()) {
            let is_best = |claim: Claim| claim.owner == self.owner || self.owner.0 < claim.owner.0;
            if others.claim.is_none_or(is_best) {
                others.claim = Some(Claim { owner: self.owner, bytes, renewed: Instant::now() });
            }
            return Err(Failure::postponed());
        }
        if self.is_exempt {
            others.claim.take_if(|claim| claim.owner == self.owner);
        }
        Ok(())
    }

    fn user(&self) -> (i64, u64) {
        (self.owner.0, self.owner.1.user)
    }

    fn enter(&self, steps: &mut Steps) {
        if !self.is_exempt {
            steps.fitted += 1;
        } else if self.reservation.bytes() > 0 {
            let (count, bytes) = steps.exempt.entry(self.user()).or_default();
            (*count, *bytes) = (*count + 1, *bytes + self.reservation.bytes());
        }
    }

    fn leave(&self, steps: &mut Steps) {
        if !self.is_exempt {
            steps.fitted -= 1;
        } else if self.reservation.bytes() > 0 {
            let (count, bytes) = steps.exempt.remove(&self.user()).expect("the step has entered");
            let rest = (count - 1, bytes - self.reservation.bytes());
            steps.exempt.extend((count > 1).then_some((self.user(), rest)));
        }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.leave(&mut self.memory.steps.lock());
    }
}

#[cfg(test)]
mod tests {
    use super::super::fair_share::key;
    use super::super::fair_share::tests::step;
    use super::*;

    /// A step of `user` in a pool with a capacity of 3,000 bytes.
    fn start(memory: &Arc<JobMemory>, class: i64, user: u64) -> Workspace {
        memory.workspace(key(step(class, user, user)), MemoryUse::Steps)
    }

    fn is_postponed(outcome: Result<(), Failure>) -> bool {
        outcome.is_err_and(|failure| failure.is_postponed)
    }

    #[test]
    fn a_step_fails_only_if_it_could_never_fit() {
        let memory = JobMemory::new(MemoryPool::new(4000), 1);
        let (mut first, mut second) = (start(&memory, 0, 1), start(&memory, 0, 2));
        first.grow_to(3000).unwrap();
        second.grow_to(90).unwrap();
        assert!(is_postponed(second.grow_to(1000)));
        assert!(!first.grow_to(3001).unwrap_err().is_postponed);
    }

    #[test]
    fn a_postponed_step_goes_before_another_users_next_step() {
        let memory = JobMemory::new(MemoryPool::new(4000), 1);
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
        let memory = JobMemory::new(MemoryPool::new(4000), 1);
        let mut running = start(&memory, 0, 1);
        running.grow_to(2000).unwrap();
        assert!(is_postponed(start(&memory, -1, 2).grow_to(2000)));
        assert!(is_postponed(running.grow_to(0)));
        drop(running);
        start(&memory, -1, 2).grow_to(2000).unwrap();
    }

    #[test]
    fn a_large_step_is_crowded_out_when_it_or_the_states_outgrow_the_node() {
        let pool = MemoryPool::new(4 << 30);
        let (memory, mut states) =
            (JobMemory::new(pool.clone(), 1), pool.reservation(MemoryUse::States));
        states.resize(2 << 30);
        assert_eq!(start(&memory, 0, 1).grow_to(2 << 30).unwrap_err().crowded_bytes, Some(4 << 30));
        let mut running = start(&memory, 0, 1);
        running.grow_to(1 << 30).unwrap();
        states.resize(3 << 30);
        assert_eq!(running.grow_to(1 << 30).unwrap_err().crowded_bytes, Some(4 << 30));
        start(&memory, 0, 1).grow_to(1 << 20).unwrap();
    }

    #[test]
    fn the_paused_small_steps_of_one_user_stay_within_the_pool_and_delay_no_other_user() {
        let pool = MemoryPool::new(4000);
        let memory = JobMemory::new(pool.clone(), 1);
        let mut sweep = Vec::from_iter(
            (0..200).map(|sim| memory.workspace(key(step(0, 1, sim)), MemoryUse::Steps)),
        );
        sweep.retain_mut(|step| step.grow_to(90).is_ok());
        assert!(pool.total_bytes() <= pool.capacity_bytes());
        start(&memory, 0, 2).grow_to(90).unwrap();

        let mut states = pool.reservation(MemoryUse::States);
        states.resize(2000);
        sweep.retain_mut(|step| step.grow_to(90).is_ok());
        assert!(!sweep.is_empty() && !pool.is_overcommitted());
    }
}
