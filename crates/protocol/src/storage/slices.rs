//! A parcel that is too large for some node's memory, kept on the disk as a series of records.
//!
//! The catalog learns of such a copy only when all its slices are flushed, and a start withdraws an
//! incomplete one. So it is one record to everything else. Each copy has names of its own, and
//! damage to any slice is damage to the copy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::LocalStore;
use super::settings::SLICE_BYTES;
use crate::message::encode;
use crate::runtime::OnDrop;
use crate::{DiskError, Effect, MemoryUse, Name, Record, RecoveredRecord};

/// Stands in a slice's name where another record has its `past_len`, which is never so large.
const MARK: u8 = u8::MAX;

/// The slices of one copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Slices {
    /// The process that wrote the copy, and its serial number there.
    id: (u64, u64),
    /// The size of the whole payload.
    pub bytes: u64,
}

impl Slices {
    /// The value, the copy and the position that a slice's name gives. `None` for other records.
    pub fn parse(disk_name: &[u8]) -> Option<(Name, Slices, u64)> {
        let (name, mark, slices, index): (_, u8, _, _) = postcard::from_bytes(disk_name).ok()?;
        (mark == MARK).then_some((name, slices, index))
    }

    fn count(self) -> u64 {
        self.bytes.div_ceil(SLICE_BYTES)
    }

    fn disk_name(self, name: Name, index: u64) -> Vec<u8> {
        encode(&(name, MARK, self, index)).into()
    }

    pub fn release(self, cx: &LocalStore, name: Name) {
        (0..self.count()).for_each(|it| cx.rt.emit(Effect::Release(self.disk_name(name, it))));
    }

    /// Reads a range of the payload.
    pub async fn read(
        self,
        cx: &LocalStore,
        name: Name,
        range: Range<u64>,
    ) -> Result<Bytes, DiskError> {
        let mut payload = Vec::with_capacity((range.end - range.start) as usize);
        for index in range.start / SLICE_BYTES..range.end.div_ceil(SLICE_BYTES) {
            let Range { start, end } = slice_at(index * SLICE_BYTES, self.bytes);
            let wanted = range.start.max(start) - start..range.end.min(end) - start;
            payload
                .extend_from_slice(&cx.rt.read_range(self.disk_name(name, index), wanted).await?);
        }
        Ok(payload.into())
    }
}

/// The range of the slice that begins at `start`, in a payload of `bytes`.
pub(crate) fn slice_at(start: u64, bytes: u64) -> Range<u64> {
    start.min(bytes)..bytes.min(start.saturating_add(SLICE_BYTES))
}

/// Writes a parcel of `bytes`, with one slice in memory at a time. `fetch` gives a range of it.
pub(crate) async fn store_in_slices(
    cx: &Rc<LocalStore>,
    name: Name,
    bytes: u64,
    fetch: impl AsyncFn(Range<u64>) -> Bytes,
) {
    let serial = cx.catalog.borrow_mut().begin_slices(name);
    let slices = Slices { id: (cx.config.process, serial), bytes };
    let _unless_kept = OnDrop(|| cx.catalog.borrow_mut().abandon_slices(cx, name, slices));
    for index in 0..slices.count() {
        let payload = fetch(slice_at(index * SLICE_BYTES, bytes)).await;
        let (size, payload) =
            (payload.len(), cx.pool.reservation(MemoryUse::Writes).attach(payload));
        cx.make_room();
        let record = Record { name: slices.disk_name(name, index), label: Vec::new(), payload };
        if let Err(error) = cx.rt.write(record).await {
            return super::on_write_error(cx, name, size, error).await;
        }
        cx.meter.count(|counters| counters.flushed_bytes += size as u64);
    }
    cx.catalog.borrow_mut().keep_slices(cx, name, slices);
}

/// Takes the slices out of `found`, and gives each copy with whether all its slices were there.
/// The copies with the most slices come first.
pub(super) fn take_slices(found: &mut Vec<RecoveredRecord>) -> Vec<(Name, Slices, bool)> {
    let mut copies = BTreeMap::<_, BTreeSet<u64>>::new();
    found.retain(|record| {
        let Some((name, slices, index)) = Slices::parse(&record.name) else { return true };
        copies.entry((name, slices)).or_default().insert(index);
        false
    });
    let judge = |((name, slices), found): ((Name, Slices), BTreeSet<u64>)| {
        (name, slices, found.into_iter().eq(0..slices.count()))
    };
    let mut copies = Vec::from_iter(copies);
    copies.sort_by_key(|(_, found)| Reverse(found.len()));
    copies.into_iter().map(judge).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileId;
    use crate::ledger::Incarnation;
    use crate::message::RecordMeta;

    #[test]
    fn a_start_counts_only_a_copy_with_all_of_its_own_slices() {
        let id = crate::ParcelId { origin: Incarnation(1), serial: 1 };
        let (name, page) = (Name::Parcel(id), Name::Page(FileId(id), 0));
        let copy = |serial| Slices { id: (7, serial), bytes: 2 * SLICE_BYTES + 1 };
        let slices = [(1, 0), (1, 2), (2, 1), (3, 2), (3, 0), (3, 1)];
        let names = slices.map(|(serial, index)| copy(serial).disk_name(name, index));
        let others = [name, page].map(|it| RecordMeta::default().disk_name(it));
        let record = |name| RecoveredRecord { name, label: Vec::new(), bytes: 0 };
        let mut found = Vec::from_iter(names.into_iter().chain(others).map(record));
        let copies =
            take_slices(&mut found).into_iter().map(|(_, it, is_whole)| (it.id.1, is_whole));
        assert_eq!(Vec::from_iter(copies), [(3, true), (1, false), (2, false)]);
        assert_eq!(found.len(), 2);
    }
}
