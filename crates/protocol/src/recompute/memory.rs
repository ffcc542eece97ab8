//! The memory of a cone or a rebuild, which no run's claim covers.
//!
//! Cones wait in a queue of their own for what they expect to need. None waits for more once it
//! has begun: if it does not fit, it gives up, and a replay does the work in its turn.

use std::cell::RefCell;

use crate::context::Context;
use crate::{MemoryUse, Reservation};

pub(super) struct ConeMemory<'a> {
    cx: &'a Context,
    reservation: RefCell<Reservation>,
}

impl<'a> ConeMemory<'a> {
    /// `None` if the node has no room for `bytes`.
    pub fn reserve(cx: &'a Context, bytes: u64) -> Option<ConeMemory<'a>> {
        let memory = ConeMemory { cx, reservation: cx.pool.reservation(MemoryUse::Loads).into() };
        memory.grow(bytes).map(|()| memory)
    }

    /// `None` if the node has no room for `bytes` more.
    pub fn grow(&self, bytes: u64) -> Option<()> {
        let mut reservation = self.reservation.borrow_mut();
        let total = reservation.bytes() + bytes;
        reservation.resize(total);
        self.cx.make_room();
        (!self.cx.pool.is_overcommitted()).then_some(())
    }
}
