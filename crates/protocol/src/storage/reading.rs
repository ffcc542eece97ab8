//! Reads one record's payload, from memory if it is still there and otherwise from the disk.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use super::LocalStore;
use super::catalog::Entry;
use super::unreadable::on_read_error;
use crate::Name;

pub(super) async fn read(cx: &Rc<LocalStore>, name: Name) -> Option<(Entry, Bytes)> {
    read_range(cx, name, |bytes| 0..bytes).await
}

/// Reads a part of a record, which `range` chooses from the size of its payload.
pub(super) async fn read_range(
    cx: &Rc<LocalStore>,
    name: Name,
    range: impl FnOnce(u64) -> Range<u64>,
) -> Option<(Entry, Bytes)> {
    let entry = cx.catalog.borrow().entry(name)?.clone();
    let range = range(entry.bytes);
    let payload = match &entry.payload {
        Some(payload) => payload.slice(range.start as usize..range.end as usize),
        None => read_from_disk(cx, name, &entry, range).await?,
    };
    Some((entry, payload))
}

pub(super) async fn read_from_disk(
    cx: &Rc<LocalStore>,
    name: Name,
    entry: &Entry,
    range: Range<u64>,
) -> Option<Bytes> {
    let payload = entry.read(cx, name, range).await;
    // A record that is damaged has been dropped by now.
    let is_here = || cx.catalog.borrow().entry(name).is_some_and(|it| it.serial == entry.serial);
    if payload.is_err() && is_here() {
        on_read_error(cx, name);
    }
    payload.ok()
}
