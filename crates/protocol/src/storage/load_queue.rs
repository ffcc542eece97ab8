//! Limits the memory of the chains and parcels that are being read and decoded.
//!
//! A chain can be twelve times its block, and disks read faster than threads decode. So a load
//! first reserves what it will hold. It then waits only for the disk and for a thread, and one load
//! may always go, so the queue cannot deadlock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use crate::MemoryUse::Loads;
use crate::Reservation;
use crate::context::Context;
use crate::runtime::{OnDrop, Signal};

/// Whom a load is for. Runs go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LoadFor {
    Run,
    Reader,
}

#[derive(Default)]
pub(super) struct LoadQueue {
    waiting: RefCell<BTreeSet<(LoadFor, u64)>>,
    arrivals: Cell<u64>,
    moved: Signal,
}

/// The memory of one load, which is given back on drop.
pub(super) struct LoadPermit<'a>(Reservation, &'a LoadQueue);

impl LoadQueue {
    /// Waits until `bytes` fit beside the other loads, and reserves them.
    pub async fn reserve(&self, cx: &Context, load_for: LoadFor, bytes: u64) -> LoadPermit<'_> {
        let place = (load_for, self.arrivals.replace(self.arrivals.get() + 1));
        self.waiting.borrow_mut().insert(place);
        let _leave = OnDrop(|| {
            self.waiting.borrow_mut().remove(&place);
            self.moved.notify();
        });
        let may_go = || {
            let used = cx.pool.used_bytes(Loads);
            let fits = used + bytes <= cx.pool.max_bytes(Loads) && !cx.pool.is_overcommitted();
            self.waiting.borrow().first() == Some(&place) && (used == 0 || fits)
        };
        self.moved.until(|| may_go().then_some(())).await;
        let mut reservation = cx.pool.reservation(Loads);
        reservation.resize(bytes);
        cx.make_room();
        LoadPermit(reservation, self)
    }
}

impl Drop for LoadPermit<'_> {
    fn drop(&mut self) {
        self.0.resize(0);
        self.1.moved.notify();
    }
}
