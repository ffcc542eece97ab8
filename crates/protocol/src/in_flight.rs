//! Limits the bytes of the work that is under way, so that a fast stage waits for a slow one.

use std::cell::Cell;

use crate::runtime::{OnDrop, Signal};

#[derive(Default)]
pub(crate) struct InFlight {
    bytes: Cell<u64>,
    ended: Signal,
}

impl InFlight {
    /// Waits until `bytes` fit within `most`, and counts them until the guard is dropped. One piece
    /// of work always fits, and `most` is read again whenever one ends.
    pub async fn enter(&self, bytes: u64, most: impl Fn() -> u64) -> OnDrop<impl FnMut()> {
        let fits = |others| others == 0 || others + bytes <= most();
        self.ended.until(|| fits(self.bytes.get()).then_some(())).await;
        self.bytes.update(|sum| sum + bytes);
        OnDrop(move || {
            self.bytes.update(|sum| sum - bytes);
            self.ended.notify();
        })
    }
}
