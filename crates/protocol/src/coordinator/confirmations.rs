//! Has the voters confirm that this node still leads, so that it can say what is newest with no entry.

use std::cell::Cell;

use crate::runtime::{Runtime, Signal};
use crate::{Effect, Term};

#[derive(Default)]
pub(super) struct Confirmations {
    /// The serial number of the last request, and of the last that has been answered.
    asked: Cell<u64>,
    answered: Cell<u64>,
    signal: Signal,
}

impl Confirmations {
    /// Returns once it is known that no later leader had been elected when it was called.
    pub async fn wait(&self, rt: &Runtime, term: Term) {
        let serial = self.asked.get() + 1;
        self.asked.set(serial);
        rt.emit(Effect::Confirm { term, serial });
        self.signal.until(|| (self.answered.get() >= serial).then_some(())).await;
    }

    pub fn answer(&self, serial: u64) {
        self.answered.update(|answered| answered.max(serial));
        self.signal.notify();
    }
}
