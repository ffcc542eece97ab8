//! Lets requests use the memory of runs while the runs do not need it.
//!
//! The leader admits runs as if requests held no more than the headroom covers. A request that takes
//! more has a [`Loan`]. The worker claims an iteration's memory before it starts on it. If the claim
//! does not fit beside the requests, the iteration waits until the loans have ended, and no new
//! loan is made. So a request must not wait for a run while it has a loan.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::MemoryPool;
use crate::MemoryUse::{Archive, Helpers, Ledger, Requests, States};
use crate::ledger::{large_step_room_bytes, small_step_bytes};
use crate::settings::{MIN_COVERED_BYTES, MIN_UNCHECKED_BYTES};

#[derive(Debug, Default)]
pub(crate) struct Loans {
    /// What this node's part of the open iterations will take.
    claimed_bytes: AtomicU64,
    is_claimed_by_forecast: AtomicBool,
    /// Each loan has a clone of this.
    open: Arc<()>,
}

/// Makes runs wait for a request's memory, until this is dropped.
#[derive(Debug)]
pub struct Loan(#[expect(dead_code, reason = "held for its drop")] Arc<()>);

impl MemoryPool {
    /// Records what this node's part of the open iterations will take.
    pub(crate) fn set_claim(&self, bytes: u64, has_forecast: bool) {
        self.loans.claimed_bytes.store(bytes, SeqCst);
        self.loans.is_claimed_by_forecast.store(has_forecast, SeqCst);
    }

    /// Whether runs hold or claim more than the headroom covers.
    pub fn holds_runs(&self) -> bool {
        self.run_bytes().max(self.claimed_bytes()) > small_step_bytes(self.limit_bytes())
    }

    /// Whether requests may hold `bytes` in all. The states count twice, because the next ones may
    /// be made meanwhile.
    pub fn fits_beside_runs(&self, bytes: u64) -> bool {
        let held = self.claimed_bytes().max(self.run_bytes() + self.used_bytes(States));
        !self.holds_runs() || self.has_room_for(held + bytes) && !self.is_run_held_up()
    }

    /// What clients' requests, their bodies, the helpers and the archive have reserved.
    pub fn request_bytes(&self) -> u64 {
        self.usage().request_bytes() + self.used_bytes(Helpers) + self.used_bytes(Archive)
    }

    /// Whether work of `bytes` is too large for the headroom, and so needs a loan.
    pub fn needs_loan(&self, bytes: u64) -> bool {
        bytes > self.max_bytes(Requests).max(MIN_COVERED_BYTES)
    }

    /// Whether `more` bytes of the pool are free, beside the runs and their next states.
    pub fn can_lend(&self, more: u64) -> bool {
        let wanted = more + self.max_bytes(Requests).max(self.untaken_bytes());
        !self.holds_runs() || self.available_bytes() >= wanted && !self.is_run_held_up()
    }

    /// Whether the headroom still covers `more` bytes. On a small node, the process and a lone run
    /// can take most of it.
    pub fn has_headroom_for(&self, more: u64) -> bool {
        let coming = more + self.untaken_bytes().min(self.max_bytes(Requests));
        more <= small_step_bytes(self.limit_bytes()).max(MIN_UNCHECKED_BYTES)
            || !self.holds_runs()
            || self.needed_bytes() + coming <= self.limit_bytes()
    }

    /// A loan, for a request that has found room beside the runs.
    pub fn lend(&self) -> Loan {
        Loan(self.loans.open.clone())
    }

    /// Whether iterations must wait for loans to end.
    pub fn is_run_held_up(&self) -> bool {
        Arc::strong_count(&self.loans.open) > 1
            && self.claimed_bytes() > small_step_bytes(self.limit_bytes())
            && !self.has_room_for(self.claimed_bytes() + self.request_bytes())
    }

    /// Whether a run with a priority above 0 is among those that claim memory.
    pub fn is_claimed_by_forecast(&self) -> bool {
        self.loans.is_claimed_by_forecast.load(SeqCst)
    }

    fn claimed_bytes(&self) -> u64 {
        self.loans.claimed_bytes.load(SeqCst)
    }

    /// The part of the claim that the runs have yet to take.
    fn untaken_bytes(&self) -> u64 {
        self.claimed_bytes().saturating_sub(self.run_bytes())
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        bytes + self.used_bytes(Ledger) <= large_step_room_bytes(self.limit_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryUse::Http;

    #[test]
    fn a_run_waits_only_for_loans_that_leave_it_no_room_and_then_gets_no_new_rival() {
        let pool = MemoryPool::new(1 << 30);
        let _window = pool.try_reserve(Http, 250 << 20);
        pool.set_claim(700 << 20, false);
        assert!(!pool.is_run_held_up() && pool.fits_beside_runs(1));
        let loan = pool.lend();
        assert!(pool.is_run_held_up() && !pool.fits_beside_runs(1));
        pool.set_claim(600 << 20, false);
        assert!(!pool.is_run_held_up());
        pool.set_claim(700 << 20, false);
        drop(loan);
        assert!(!pool.is_run_held_up() && !pool.fits_beside_runs(250 << 20));
    }
}
