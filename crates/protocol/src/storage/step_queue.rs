//! Counts this node's queued steps, so that less urgent work can wait for them.
//!
//! Other nodes wait for a step's halo, but only the commit waits for a write or a copy, and the
//! commit needs the iteration's other steps and copies too. Writes that wait for those share a flush.
//! The wait is here and not in the disk writer, so that it does not count as a busy disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use super::settings::{FULL_FLUSH_BYTES, LINGERING_DIVISOR, MAX_LINGER};
use crate::context::Context;
use crate::meter::Gauge;
use crate::runtime::{OnDrop, Signal};
use crate::{Iteration, MemoryUse, Name, SimId, StateId};

#[derive(Default)]
pub(crate) struct StepQueue {
    /// The steps that are running or queued, by the state that they compute.
    steps: RefCell<BTreeMap<StateId, Steps>>,
    /// The state of each fetch of copies that is under way.
    copying: RefCell<Vec<StateId>>,
    /// The steps and copies that wait for the memory of earlier writes.
    blocked: Gauge,
    /// The size of the writes that have begun to wait since the last flush.
    lingering_bytes: Cell<u64>,
    /// Notified when a write begins, so that the waiting writes share its flush.
    flushing: Signal,
    /// Notified when the last step of an iteration has ended.
    drained: Signal,
}

#[derive(Default)]
struct Steps {
    count: u32,
    /// How many steps have ended since there were none, and their time in all.
    ended: u32,
    spent: Duration,
}

impl StepQueue {
    /// Counts a step that computes part of `state`, until the guard is dropped.
    pub fn count_step(&self, state: StateId) -> impl Drop {
        self.steps.borrow_mut().entry(state).or_default().count += 1;
        OnDrop(move || {
            let mut steps = self.steps.borrow_mut();
            match steps.get_mut(&state) {
                Some(Steps { count: count @ 2.., .. }) => *count -= 1,
                _ => {
                    steps.remove(&state);
                    self.drained.notify();
                }
            }
        })
    }

    /// Records how long a step of `state` has taken.
    pub fn note_time(&self, state: StateId, time: Duration) {
        if let Some(steps) = self.steps.borrow_mut().get_mut(&state) {
            (steps.ended, steps.spent) = (steps.ended + 1, steps.spent + time);
        }
    }

    /// About how long `threads` will take to start all the steps of `sim` that wait for one.
    pub fn backlog(&self, sim: SimId, threads: u32) -> Duration {
        let [first, last] = [0, Iteration::MAX].map(|iteration| StateId { sim, iteration });
        let (mut count, mut ended, mut spent) = (0, 0, Duration::ZERO);
        for (_, steps) in self.steps.borrow().range(first..=last) {
            (count, ended, spent) = (count + steps.count, ended + steps.ended, spent + steps.spent);
        }
        spent / ended.max(1) * count.saturating_sub(threads) / threads
    }

    /// Notes that copies of some blocks of `state` are still to come, until the guard is dropped.
    pub fn expect_copies(&self, state: StateId) -> impl Drop {
        self.copying.borrow_mut().push(state);
        OnDrop(move || {
            self.copying.borrow_mut().extract_if(.., |it| *it == state).next();
            if !self.expects_records(state) {
                self.flush();
            }
        })
    }

    /// Awaits `room`, which earlier writes must free. Until then no write waits for copies, since
    /// those may in turn wait for the caller.
    pub fn await_writes<T>(&self, room: impl Future<Output = T>) -> impl Future<Output = T> {
        futures_lite::future::or(room, async {
            if !self.blocked.is_busy() {
                self.flush();
            }
            let _blocked = self.blocked.enter();
            std::future::pending().await
        })
    }

    fn expects_records(&self, state: StateId) -> bool {
        self.has_step_for(state)
            || !self.blocked.is_busy() && self.copying.borrow().contains(&state)
    }

    /// Waits until the write of `name`, which has `bytes`, should begin.
    pub(super) async fn before_write(&self, cx: &Context, name: Name, bytes: u64) {
        self.lingering_bytes.update(|sum| sum + bytes);
        let most = (cx.pool.max_bytes(MemoryUse::Writes) / LINGERING_DIVISOR).min(FULL_FLUSH_BYTES);
        if self.lingering_bytes.get() < most
            && matches!(name, Name::Block(id) if self.expects_records(id.state()))
            && cx.rt.timeout(MAX_LINGER, self.flushing.next()).await.is_some()
        {
            return;
        }
        self.flush();
    }

    /// Lets all waiting writes begin.
    fn flush(&self) {
        self.lingering_bytes.set(0);
        self.flushing.notify();
    }

    /// Waits until this node has done all that it can do now towards `state`.
    pub async fn drained(&self, state: StateId) {
        self.drained.until(|| (!self.has_step_for(state)).then_some(())).await;
    }

    /// Whether a step of `state` or of the iteration before is running or queued. Earlier steps are
    /// left out, because they may belong to a replay.
    pub fn has_step_for(&self, state: StateId) -> bool {
        let before = StateId { iteration: state.iteration.saturating_sub(1), ..state };
        self.steps.borrow().range(before..=state).next().is_some()
    }
}
