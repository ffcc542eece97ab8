//! What the catalog knows of one record.

use std::ops::Range;

use bytes::Bytes;

use super::states::State;
use crate::ledger::NodeIncarnation;
use crate::message::{RecordMeta, encode};
use crate::storage::LocalStore;
use crate::storage::slices::Slices;
use crate::{DiskError, Ledger, Name};

#[derive(Clone, Default)]
pub(in crate::storage) struct Entry {
    pub label: RecordMeta,
    pub(super) state: State,
    /// The payload stays in memory until the record is flushed and is no longer awaited.
    pub payload: Option<Bytes>,
    /// Distinguishes this record from an earlier, lost record of the same name.
    pub serial: u64,
    pub bytes: u64,
    /// Whether it was recomputed by a run that may have stopped at wrong cells. A later run would
    /// reuse it and stop again, so it must not stay as the base of a right block.
    pub is_suspect: bool,
    /// The incarnation in which the record was withdrawn. Until that has ended, what it promised
    /// can still list this node as a holder.
    pub withdrawn_in: Option<NodeIncarnation>,
    /// Set if the payload is on the disk in slices, and not as one record.
    pub slices: Option<Slices>,
}

impl RecordMeta {
    /// The record's name on disk. It includes `past_len`, so that two codings of a block are two
    /// records. Otherwise a released coding that reappears after a restart could hide the coding
    /// that later records depend on.
    pub(in crate::storage) fn disk_name(&self, name: Name) -> Vec<u8> {
        encode(&(name, self.past_len)).into()
    }

    /// Whether the record has the value that was committed, if one was. A commit lists its blocks'
    /// digests unless its holders are the only nodes that can have computed them.
    pub(crate) fn is_verified(&self, ledger: &Ledger, name: Name) -> bool {
        let Name::Block(id) = name else { return true };
        ledger.digest_of(id).map_or(!self.is_recomputed, |digest| digest == self.summary.digest)
    }
}

impl Entry {
    pub(super) fn new(label: RecordMeta, bytes: u64) -> Entry {
        Entry { label, bytes, ..Entry::default() }
    }

    /// A record that an earlier process wrote. If it was recomputed, its run may have stopped at it.
    pub(super) fn inherited(label: RecordMeta, bytes: u64) -> Entry {
        Entry { is_suspect: label.is_recomputed, ..Entry::new(label, bytes) }
    }

    pub(super) fn in_slices(slices: Slices) -> Entry {
        Entry { slices: Some(slices), ..Entry::new(RecordMeta::default(), slices.bytes) }
    }

    /// Whether the record and its whole chain are flushed.
    pub fn is_flushed(&self) -> bool {
        self.state == State::Flushed
    }

    /// Whether it is flushed, and was coded against earlier records.
    pub fn is_flushed_difference(&self) -> bool {
        self.is_flushed() && self.label.past_len > 0
    }

    /// Whether `disk_name` is this record's, or that of one of its slices.
    pub fn has_disk_name(&self, name: Name, disk_name: &[u8]) -> bool {
        let slices = Slices::parse(disk_name).map(|(_, slices, _)| slices);
        slices == self.slices && (slices.is_some() || self.label.disk_name(name) == disk_name)
    }

    /// Reads a range of the payload from the disk.
    pub async fn read(
        &self,
        cx: &LocalStore,
        name: Name,
        range: Range<u64>,
    ) -> Result<Bytes, DiskError> {
        match self.slices {
            Some(slices) => slices.read(cx, name, range).await,
            None if range == (0..self.bytes) => {
                cx.rt.read(self.label.disk_name(name), self.bytes).await
            }
            None => cx.rt.read_range(self.label.disk_name(name), range).await,
        }
    }
}
