//! Adds new records to the catalog, and writes them.

use std::rc::Rc;

use bytes::Bytes;
use futures_channel::oneshot;

use super::{Catalog, Change, Entry, predecessor};
use crate::message::{RecordMeta, encode};
use crate::storage::slices::Slices;
use crate::storage::{LocalStore, on_write_error, placeholder};
use crate::{Effect, Index, MemoryUse, Name, Record};

/// Starts to write a record, unless the record is already here, its chain is missing, or it has been
/// abandoned since the index in its label. Returns whether the write was started.
pub(crate) fn store(cx: &Rc<LocalStore>, name: Name, label: RecordMeta, payload: Bytes) -> bool {
    let mut catalog = cx.catalog.borrow_mut();
    let is_abandoned =
        label.stored_at > Index(0) && cx.ledger().is_abandoned(name, label.stored_at);
    if is_abandoned || catalog.label(name).is_some() || !catalog.supports(name, &label) {
        return false;
    }
    let (bytes, base) = (payload.len(), predecessor(name).filter(|_| label.past_len > 0));
    if let (Name::Block(id), Some(_)) = (name, base) {
        placeholder::reserve_space(cx, [id]);
    }
    let label = RecordMeta { stored_at: cx.ledger().index, ..label };
    let payload = cx.pool.reservation(MemoryUse::Writes).attach(payload);
    cx.make_room();
    let record = Record { name: label.disk_name(name), label: encode(&label).into(), payload };
    let entry = Entry { payload: Some(record.payload.clone()), ..Entry::new(label, bytes as u64) };
    catalog.apply(cx, name, entry, Change::Write);
    let (serial, task_cx) = (catalog.last_serial, cx.clone());
    cx.rt.detach(async move {
        let cx = &task_cx;
        cx.step_queue.before_write(cx, name, bytes as u64).await;
        if cx.catalog.borrow().entry(name).is_none_or(|entry| entry.serial != serial) {
            return;
        }
        let (writing, began) = (cx.meter.writes.enter(), cx.rt.now());
        if let Err(error) = cx.rt.write(record).await {
            drop(writing);
            super::lose(cx, name, serial);
            return on_write_error(cx, name, bytes, error).await;
        }
        drop(writing);
        cx.meter.last_write_time.set(cx.rt.now() - began);
        cx.meter.count(|counters| counters.flushed_bytes += bytes as u64);
        if let Some(base) = base {
            // If the base is lost, this record is dropped with it.
            flushed(cx, base).await;
        }
        cx.catalog.borrow_mut().finish_write(cx, name, serial);
    });
    true
}

/// Replaces the last record of a chain by a whole block, which is flushed first.
pub(in crate::storage) async fn replace(
    cx: &Rc<LocalStore>,
    name: Name,
    label: RecordMeta,
    payload: Bytes,
) -> Option<()> {
    // A write cannot be cancelled, so its record is adopted or released even if the caller has gone.
    let (task_cx, (sender, outcome)) = (cx.clone(), oneshot::channel());
    cx.rt.detach(async move {
        sender.send(write_and_adopt(&task_cx, name, label, payload).await).ok();
    });
    outcome.await.ok()?
}

async fn write_and_adopt(
    cx: &Rc<LocalStore>,
    name: Name,
    label: RecordMeta,
    payload: Bytes,
) -> Option<()> {
    let (disk_name, bytes) = (label.disk_name(name), payload.len() as u64);
    // A write of this name would overwrite a whole block that has been stored meanwhile.
    if !cx.catalog.borrow().ends_chain(name) {
        return Some(());
    }
    let record = Record { name: disk_name.clone(), label: encode(&label).into(), payload };
    if let Err(error) = cx.rt.write(record).await {
        // The cluster may wait for this rewrite, and an idle node has no other write that would fail.
        if cx.failed_write.get().is_none() {
            on_write_error(cx, name, bytes as usize, error).await;
        }
        return None;
    }
    let mut catalog = cx.catalog.borrow_mut();
    if catalog.ends_chain(name) && catalog.label(name).is_some_and(|it| it.summary == label.summary)
    {
        catalog.change_from(cx, name, Change::Supersede);
        catalog.apply(cx, name, Entry::new(label, bytes), Change::Adopt);
    } else if (catalog.entry(name).or(catalog.withdrawn.get(&name)))
        .is_none_or(|current| current.label.past_len > 0)
    {
        cx.rt.emit(Effect::Release(disk_name));
    }
    Some(())
}

/// Waits until a record is being written, or is flushed.
pub(crate) async fn arrival(cx: &Rc<LocalStore>, name: Name) {
    while cx.catalog.borrow().label(name).is_none() {
        cx.next(name).await;
    }
}

/// Waits for a record that is being written. Returns its metadata if it is flushed.
pub(crate) async fn flushed(cx: &Rc<LocalStore>, name: Name) -> Option<RecordMeta> {
    loop {
        let entry =
            cx.catalog.borrow().entry(name).map(|e| e.is_flushed().then(|| e.label.clone()));
        match entry? {
            Some(label) => return Some(label),
            None => cx.next(name).await,
        }
    }
}

impl Catalog {
    /// Counts the record with this serial number as flushed, if it is still here.
    fn finish_write(&mut self, cx: &LocalStore, name: Name, serial: u64) {
        let Some(entry) = self.chains.get_mut(name).filter(|it| it.serial == serial) else {
            return;
        };
        (entry.state, _) = entry.state.after(Change::Flush);
        entry.payload.take_if(|_| !self.awaited.contains(&name));
        self.change_withdrawn(cx, name, Change::Release);
        cx.notify(name);
    }

    /// Records that a parcel's slices are being written. Returns a serial number for the copy.
    pub(in crate::storage) fn begin_slices(&mut self, name: Name) -> u64 {
        self.arriving.insert(name);
        self.next_serial()
    }

    /// Counts a copy whose slices are all flushed, unless one was faulty or the parcel is here.
    pub(in crate::storage) fn keep_slices(&mut self, cx: &LocalStore, name: Name, slices: Slices) {
        if self.arriving.remove(&name) && self.label(name).is_none() {
            self.apply(cx, name, Entry::in_slices(slices), Change::Adopt);
            self.change_withdrawn(cx, name, Change::Release);
        }
    }

    /// Ends the writing of a copy, and frees its slices unless it has been kept.
    pub(in crate::storage) fn abandon_slices(
        &mut self,
        cx: &LocalStore,
        name: Name,
        slices: Slices,
    ) {
        self.arriving.remove(&name);
        self.free_unknown_slices(cx, name, slices);
    }

    pub(super) fn free_unknown_slices(&self, cx: &LocalStore, name: Name, slices: Slices) {
        let mut known = self.entry(name).into_iter().chain(self.withdrawn.get(&name));
        if known.all(|entry| entry.slices != Some(slices)) {
            slices.release(cx, name);
        }
    }
}
