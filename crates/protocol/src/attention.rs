//! Whether some request at this node waits for entries of the log.
//!
//! A node that no run uses is sent most entries late. While it serves a client, or a node whose
//! ledger is ahead of its own, it follows the log as closely as an engaged node.

use std::cell::Cell;

use crate::Time;
use crate::runtime::{OnDrop, Runtime, Signal};
use crate::settings::ATTENTION_TIMEOUT;

#[derive(Default)]
pub(crate) struct Attention {
    requests: Cell<usize>,
    until: Cell<Time>,
    pub raised: Signal,
}

impl Attention {
    /// Counts a request until the guard is dropped, and a little longer, since others may follow.
    pub fn hold(&self, rt: &Runtime) -> impl Drop {
        self.requests.update(|count| count + 1);
        self.raised.notify();
        OnDrop(move || {
            self.requests.update(|count| count - 1);
            self.until.set(rt.now() + ATTENTION_TIMEOUT);
        })
    }

    pub fn is_held(&self, now: Time) -> bool {
        self.requests.get() > 0 || now < self.until.get()
    }
}
