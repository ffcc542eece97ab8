//! Drops the values in which a bit has flipped while they were in memory. Each is on a disk too.

use std::fmt::Debug;

use bytes::Bytes;
use stratus_grid::checksum;

use super::{LocalStore, SortedRows};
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

    /// Says whether what has just been taken from a parcel's `rows` may be used. If not, their next
    /// use reads them again.
    pub fn keep_if_intact(&self, id: ParcelId, rows: &SortedRows) -> Option<()> {
        if !rows.has_flipped() {
            return Some(());
        }
        self.drop_flipped_parcel(Name::Parcel(id))
    }

    pub(super) fn drop_flipped_parcel<T>(&self, name: Name) -> Option<T> {
        self.note_flipped(name);
        self.memory.borrow_mut().remove(name);
        None
    }
}

/// A parcel's payload as it arrived, and the checksum that it had then.
#[derive(Clone)]
pub(super) struct Uploaded {
    pub payload: Bytes,
    pub checksum: u64,
}

impl Uploaded {
    pub fn new(payload: Bytes) -> Uploaded {
        Uploaded { checksum: checksum(&payload, 0), payload }
    }

    pub fn is_intact(&self) -> bool {
        checksum(&self.payload, 0) == self.checksum
    }
}
