//! Fills the catalog with the records that earlier processes have left on the disk.

use std::cmp::Reverse;
use std::rc::Rc;

use super::{Catalog, Change, Entry, later};
use crate::message::RecordMeta;
use crate::storage::LocalStore;
use crate::storage::slices::{Slices, take_slices};
use crate::{Effect, Name, RecoveredRecord};

/// A record on the disk: its name, label, size and name there.
pub(super) type Found = (Name, RecordMeta, u64, Vec<u8>);

/// Fills the catalog from what was found on the disk.
pub(crate) fn recover(cx: &Rc<LocalStore>, mut found: Vec<RecoveredRecord>) {
    let (copies_in_slices, mut records) = (take_slices(&mut found), Vec::new());
    for RecoveredRecord { name: disk_name, label, bytes } in found {
        match (
            postcard::from_bytes::<(Name, u8)>(&disk_name),
            postcard::from_bytes::<RecordMeta>(&label),
        ) {
            (Ok((name, _)), Ok(label)) => records.push((name, label, bytes, disk_name)),
            _ => cx.rt.emit(Effect::Release(disk_name)),
        }
    }
    let mut catalog = cx.catalog.borrow_mut();
    for record in catalog.adopt(cx, records) {
        let (name, label, ..) = &record;
        if catalog.label(*name).is_some_and(|adopted| adopted.stored_at < label.stored_at) {
            catalog.later_codings.push(record);
        } else {
            catalog.reject(cx, record);
        }
    }
    for (name, slices, is_complete) in copies_in_slices {
        if is_complete {
            catalog.begin_slices(name);
            catalog.keep_slices(cx, name, slices);
        }
        catalog.withdraw_slices(cx, name, slices);
    }
}

/// Replaces each abandoned record by a later coding of the same cells, if the start found one. The
/// start could not choose, since it had no ledger. The other later codings are released.
pub(crate) fn choose_codings(cx: &Rc<LocalStore>) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let is_abandoned = |name, label: &RecordMeta| ledger.is_abandoned(name, label.stored_at);
    let mut records = std::mem::take(&mut catalog.later_codings);
    for name in Vec::from_iter(records.iter().map(|&(name, ..)| name)) {
        let chain = catalog.chains.starting_at(name);
        if chain.first().is_some_and(|it| is_abandoned(name, &it.label))
            && chain.iter().all(Entry::is_flushed)
        {
            records.extend(chain.iter().enumerate().map(|(at, Entry { label, bytes, .. })| {
                (later(name, at), label.clone(), *bytes, label.disk_name(later(name, at)))
            }));
            catalog.change_from(cx, name, Change::Reconsider);
        }
    }
    let abandoned = records.extract_if(.., |(name, label, ..)| is_abandoned(*name, label));
    for (name, label, bytes, _) in abandoned {
        catalog.apply(cx, name, Entry::new(label, bytes), Change::Release);
    }
    for record in catalog.adopt(cx, records) {
        catalog.reject(cx, record);
    }
}

/// Orders the records of one name, best first. Of two values, the one that was stored later has
/// replaced the other. Of two codings of a value, the one with the larger `past_len` supports every
/// record that the other does.
fn coding_preference(
    labels: &[&RecordMeta],
) -> impl Fn(&RecordMeta) -> (bool, Reverse<u8>) + use<> {
    let newest = labels.iter().max_by_key(|it| it.stored_at).map(|it| it.summary.digest);
    move |label| (Some(label.summary.digest) != newest, Reverse(label.past_len))
}

/// Adds the deferred records, except those that have been written or dropped since the start.
pub(crate) fn recover_deferred(cx: &Rc<LocalStore>, mut found: Vec<RecoveredRecord>) {
    let mut catalog = cx.catalog.borrow_mut();
    let dropped = std::mem::take(&mut catalog.dropped_early);
    found.retain(|record| match postcard::from_bytes::<(Name, u8)>(&record.name) {
        Ok((name, _)) if catalog.label(name).is_some() => false,
        Ok((name, _)) if catalog.withdrawn.contains_key(&name) => false,
        Ok((name, _)) if !dropped.contains(&name) => true,
        _ => {
            cx.rt.emit(Effect::Release(record.name.clone()));
            false
        }
    });
    catalog.is_complete = true;
    drop(catalog);
    recover(cx, found);
    cx.fault_detected.notify();
}

impl Catalog {
    /// Adds the best record of each name whose chain is here, and returns the others.
    fn adopt(&mut self, cx: &LocalStore, mut records: Vec<Found>) -> Vec<Found> {
        records.sort_by_key(|&(name, ..)| name);
        for codings in records.chunk_by_mut(|a, b| a.0 == b.0) {
            let labels = Vec::from_iter(codings.iter().map(|(_, label, ..)| label));
            let preference = coding_preference(&labels);
            codings.sort_by_key(|(_, label, ..)| preference(label));
        }
        let mut others = Vec::new();
        for (name, label, bytes, disk_name) in records {
            if self.label(name).is_none() && self.supports(name, &label) {
                self.apply(cx, name, Entry::inherited(label, bytes), Change::Adopt);
                self.change_withdrawn(cx, name, Change::Release);
            } else {
                others.push((name, label, bytes, disk_name));
            }
        }
        others
    }

    fn reject(&mut self, cx: &LocalStore, (name, label, bytes, disk_name): Found) {
        let is_only = self.label(name).is_none() && !self.withdrawn.contains_key(&name);
        if is_only && cx.config.has_bad_pages {
            // What this difference was coded against may only be hidden.
            self.add_withdrawn(cx, name, label, bytes);
        } else {
            cx.rt.emit(Effect::Release(disk_name));
        }
    }

    /// Adds a record that the start did not find, unless it is being written again. Of two codings,
    /// the one that depends on fewer other records stays.
    pub(in crate::storage) fn add_withdrawn(
        &mut self,
        cx: &LocalStore,
        name: Name,
        label: RecordMeta,
        bytes: u64,
    ) {
        let (past_len, entry) = (label.past_len, Entry::inherited(label, bytes));
        if self.label(name).is_some_and(|other| other.past_len == past_len) {
            return;
        }
        if self.withdrawn.get(&name).is_some_and(|kept| kept.label.past_len <= past_len) {
            return self.apply(cx, name, entry, Change::Release);
        }
        let worse = self.withdrawn.remove(&name);
        self.apply(cx, name, entry, Change::Find);
        worse.into_iter().for_each(|worse| self.apply(cx, name, worse, Change::Release));
    }

    /// Keeps a copy that was found as a withdrawn record, unless there is another. Its missing
    /// slices may only have been hidden by bad sectors.
    pub(in crate::storage) fn withdraw_slices(
        &mut self,
        cx: &LocalStore,
        name: Name,
        slices: Slices,
    ) {
        if self.label(name).is_none() && !self.withdrawn.contains_key(&name) {
            self.apply(cx, name, Entry::in_slices(slices), Change::Find);
        }
        self.free_unknown_slices(cx, name, slices);
    }
}

#[cfg(test)]
mod tests {
    use stratus_grid::Digest;

    use super::*;
    use crate::Index;
    use crate::ledger::Summary;

    #[test]
    fn a_restart_prefers_the_later_value_and_then_the_longer_coding() {
        let label = |digest, past_len, stored_at| RecordMeta {
            summary: Summary { digest: Digest(digest), statistics: Vec::new() },
            past_len,
            stored_at: Index(stored_at),
            ..RecordMeta::default()
        };
        let mut labels = [&label(13, 5, 1), &label(7, 0, 3), &label(7, 2, 2)];
        let preference = coding_preference(&labels);
        labels.sort_by_key(|label| preference(label));
        assert_eq!(labels.map(|label| label.past_len), [2, 0, 5]);
    }
}
