//! Limits the memory of the chains and parcels that are being read and decoded.
//!
//! A chain can be twelve times its block, and disks read faster than threads decode. So a load
//! first reserves what it will hold. It then waits only for the disk and for a thread, and one load
//! may always go, so the queue cannot deadlock.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use crate::MemoryUse::Loads;
use crate::Reservation;
use crate::context::Context;
use crate::runtime::{OnDrop, Signal};

/// Whom a load is for, in the order in which loads go.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadFor {
    Run,
    Reader,
    /// A cone of this class. It is decoded on the threads of steps, where it can wait for long, so
    /// no load that goes before it waits for its memory.
    Cone(i64),
}

/// A load's place in the queue.
type Place = (LoadFor, u64);

#[derive(Default)]
pub(crate) struct LoadQueue {
    waiting: RefCell<BTreeSet<Place>>,
    under_way: RefCell<BTreeMap<Place, Reservation>>,
    arrivals: Cell<u64>,
    moved: Signal,
}

impl LoadQueue {
    /// Waits until `bytes` fit beside the other loads, and reserves them until the guard is dropped.
    pub async fn reserve<'a>(
        &'a self,
        cx: &Context,
        load_for: LoadFor,
        bytes: u64,
    ) -> impl Drop + use<'a> {
        let place = (load_for, self.arrivals.replace(self.arrivals.get() + 1));
        self.waiting.borrow_mut().insert(place);
        let guard = OnDrop(move || {
            self.waiting.borrow_mut().remove(&place);
            self.under_way.borrow_mut().remove(&place);
            self.moved.notify();
        });
        let may_go = || {
            let last = (load_for.max(LoadFor::Reader), u64::MAX);
            let used: u64 = self.under_way.borrow().range(..last).map(|it| it.1.bytes()).sum();
            used == 0 || used + bytes <= cx.pool.max_bytes(Loads) && !cx.pool.is_overcommitted()
        };
        let is_first = || self.waiting.borrow().first() == Some(&place);
        self.moved.until(|| (is_first() && may_go()).then_some(())).await;
        let mut reservation = cx.pool.reservation(Loads);
        reservation.resize(bytes);
        self.waiting.borrow_mut().remove(&place);
        self.under_way.borrow_mut().insert(place, reservation);
        self.moved.notify();
        cx.make_room();
        guard
    }
}
