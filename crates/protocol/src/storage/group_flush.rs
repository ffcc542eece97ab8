//! Lets the writes of one iteration share a flush.
//!
//! A commit needs this node's other steps too, so a block's write can wait until they finish. The
//! wait is here and not in the disk writer, so that it does not count as a busy disk.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::settings::MAX_LINGER;
use crate::runtime::{OnDrop, Runtime, Signal};
use crate::{Name, StateId};

#[derive(Default)]
pub(crate) struct GroupFlush {
    /// How many steps are running or queued, by the first commit that needs them.
    steps: RefCell<BTreeMap<StateId, usize>>,
    /// Notified when a write begins, so that the waiting writes share its flush.
    flushing: Signal,
}

impl GroupFlush {
    /// Counts a step that the commit of `state` needs, until the guard is dropped.
    pub fn count_step(&self, state: StateId) -> impl Drop {
        *self.steps.borrow_mut().entry(state).or_default() += 1;
        OnDrop(move || {
            let mut steps = self.steps.borrow_mut();
            if let Some(count @ 2..) = steps.remove(&state) {
                steps.insert(state, count - 1);
            }
        })
    }

    /// Waits until the write of `name` should begin.
    pub(super) async fn wait(&self, rt: &Runtime, name: Name) {
        if matches!(name, Name::Block(id) if self.has_step_for(id.state())) {
            rt.timeout(MAX_LINGER, self.flushing.next()).await;
        }
        self.flushing.notify();
    }

    fn has_step_for(&self, state: StateId) -> bool {
        self.steps.borrow().range(StateId { iteration: 0, ..state }..=state).next().is_some()
    }
}
