//! Records that the disk has failed to read, or has not read in time.
//!
//! Such an error may last, so the record stops counting as a copy at once, and the node takes no
//! work until a probe can be written and read back. The error may also pass, and may have struck
//! every holder at once. So the record keeps its pages until it can be read again, has been replaced,
//! has all its copies elsewhere, or is no longer wanted.

use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

use super::catalog::{Change, Entry, predecessor, release_abandoned};
use super::settings::{MIN_PROBE_BYTES, REREAD_PAUSE, SLICE_BYTES};
use super::slices::take_slices;
use super::{LocalStore, slice_at};
use crate::{Effect, FileId, Name, RecoveredRecord};

/// Handles the disk's report that it has failed to read, with the names of the records concerned.
/// There are none if it has failed to verify the deferred records.
pub(crate) fn on_read_errors(cx: &Rc<LocalStore>, disk_names: &[Vec<u8>]) {
    let mut catalog = cx.catalog.borrow_mut();
    for disk_name in disk_names {
        let Ok((name, _)) = postcard::from_bytes::<(Name, u8)>(disk_name) else { continue };
        catalog.arriving.remove(&name);
        if catalog.entry(name).is_some_and(|entry| entry.has_disk_name(name, disk_name)) {
            catalog.change_from(cx, name, Change::FailRead);
        }
    }
    cx.has_failed_verification.update(|before| before || disk_names.is_empty());
    note_failed_read(cx);
}

/// Handles a failure to read a record that is in the catalog.
pub(super) fn on_read_error(cx: &Rc<LocalStore>, name: Name) {
    cx.catalog.borrow_mut().change_from(cx, name, Change::FailRead);
    note_failed_read(cx);
}

fn note_failed_read(cx: &Rc<LocalStore>) {
    if cx.failed_write.get().is_none() {
        tracing::error!("a read failed; taking no work until the disk recovers");
        cx.failed_write.set(Some(MIN_PROBE_BYTES));
    }
    cx.fault_detected.notify();
}

/// Handles records that the disk could not read at the start, as if they had been withdrawn then.
pub(crate) fn on_found(cx: &Rc<LocalStore>, mut found: Vec<RecoveredRecord>) {
    for (name, slices, _) in take_slices(&mut found) {
        cx.catalog.borrow_mut().withdraw_slices(cx, name, slices);
    }
    for RecoveredRecord { name: disk_name, label, bytes } in found {
        match (postcard::from_bytes::<(Name, u8)>(&disk_name), postcard::from_bytes(&label)) {
            (Ok((name, _)), Ok(label)) => {
                cx.catalog.borrow_mut().add_withdrawn(cx, name, label, bytes)
            }
            _ => cx.rt.emit(Effect::Release(disk_name)),
        }
    }
    release_abandoned(cx);
    cx.fault_detected.notify();
}

/// Reads the withdrawn records again, in turn.
pub(crate) async fn retry_reads(cx: &Rc<LocalStore>) {
    let mut last_failure = None;
    loop {
        cx.fault_detected.until(|| (!cx.catalog.borrow().withdrawn.is_empty()).then_some(())).await;
        cx.rt.sleep(REREAD_PAUSE).await;
        let mut has_restored = false;
        let mut last = last_failure.take();
        // One failure ends a pass, because a failing disk can take seconds over each.
        while last_failure.is_none()
            && let Some(name) = next_to_read(cx, last)
        {
            last = Some(name);
            match read_again(cx, name).await {
                true => has_restored = true,
                false => last_failure = last,
            }
        }
        if has_restored {
            tracing::info!("records that could not be read are sound, and count again");
            cx.must_rejoin.set(true);
            cx.fault_detected.notify();
        }
    }
}

/// The first withdrawn record after `last` that could count again.
fn next_to_read(cx: &Rc<LocalStore>, last: Option<Name>) -> Option<Name> {
    let catalog = cx.catalog.borrow();
    let mut later = catalog.withdrawn.range((last.map_or(Unbounded, Excluded), Unbounded));
    later.find(|&(&name, entry)| catalog.can_restore(name, entry)).map(|(&name, _)| name)
}

/// Returns whether the record counts again.
async fn read_again(cx: &Rc<LocalStore>, name: Name) -> bool {
    let old = cx.catalog.borrow().withdrawn[&name].clone();
    let is_read = is_readable(cx, name, &old).await;
    let mut catalog = cx.catalog.borrow_mut();
    let is_same = catalog.withdrawn.get(&name).is_some_and(|entry| entry.serial == old.serial);
    let is_sound = is_read && is_same && catalog.can_restore(name, &old);
    if is_sound {
        catalog.change_withdrawn(cx, name, Change::ReadAgain);
    }
    is_sound
}

async fn is_readable(cx: &Rc<LocalStore>, name: Name, entry: &Entry) -> bool {
    if !matches!(name, Name::Parcel(id) if !cx.fits_whole(id)) {
        return entry.read(cx, name, 0..entry.bytes).await.is_ok();
    }
    for start in (0..entry.bytes).step_by(SLICE_BYTES as usize) {
        if entry.read(cx, name, slice_at(start, entry.bytes)).await.is_err() {
            return false;
        }
    }
    true
}

/// Withdraws a record whose read hangs, and releases the withdrawn records that are not needed.
pub(super) fn review(cx: &Rc<LocalStore>) {
    if let Some(disk_name) = cx.rt.take_overdue_read() {
        on_read_errors(cx, &[disk_name]);
    }
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let (mut unneeded, mut base) = (Vec::new(), None);
    for (&name, entry) in catalog.withdrawn.iter().rev() {
        let may_be_listed = entry.withdrawn_in == cx.me.get();
        let is_needed = match name {
            // Scrubbing can find a record after its replacement has been flushed.
            _ if catalog.can_claim(&ledger, name) => false,
            _ if ledger.keeps(name) => may_be_listed || !ledger.is_surplus_on(cx.config.disk, name),
            Name::Block(id) => ledger.is_open(id.sim, id.iteration),
            Name::Parcel(id) | Name::Page(FileId(id), _) => ledger.is_uploading(id),
        };
        if is_needed || base == Some(name) {
            base = predecessor(name).filter(|_| entry.label.past_len > 0);
        } else {
            unneeded.push(name);
        }
    }
    unneeded.into_iter().for_each(|name| catalog.change_withdrawn(cx, name, Change::Release));
}
