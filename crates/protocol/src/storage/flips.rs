//! Drops the values in which a bit has flipped while they were in memory. Each is on a disk too.

use std::fmt::Debug;

use super::LocalStore;
use super::cache::Value;
use crate::{BlockId, Name, ParcelId};

impl LocalStore {
    /// Logs and counts a value that no longer has its checksum.
    pub fn note_flipped(&self, value: impl Debug) {
        tracing::error!(?value, "a value changed in memory and is read again; test this machine");
        self.meter.count(|counters| counters.flipped_values += 1);
    }

    /// Has the next use of a block decode it again. Returns `None`, in place of the value that
    /// was to be made from it.
    pub fn drop_flipped_block<T>(&self, id: BlockId) -> Option<T> {
        self.note_flipped(id);
        self.memory.borrow_mut().remove_cells(id);
        None
    }
}

/// Checks a cached parcel, unless that was done lately. Each request takes only a few of its rows.
pub(super) async fn drop_flipped_parcel(cx: &LocalStore, id: ParcelId) {
    let (name, now) = (Name::Parcel(id), cx.rt.now());
    let Some(Value::Parcel(rows)) = cx.memory.borrow_mut().touch(name, now) else { return };
    if rows.is_check_due(now) && !cx.compute_urgent(move || rows.is_intact()).await {
        cx.note_flipped(name);
        cx.memory.borrow_mut().remove(name);
    }
}
