//! Drops the records that are damaged, or whose cells are not the committed ones.

use std::iter::successors;
use std::rc::Rc;

use super::{Change, Entry, successor};
use crate::message::RecordMeta;
use crate::storage::LocalStore;
use crate::{BlockId, Name};

/// Handles the disk's report that a record is damaged.
pub(crate) fn on_corruption(cx: &Rc<LocalStore>, disk_name: &[u8]) {
    let Ok((name, _)) = postcard::from_bytes::<(Name, u8)>(disk_name) else { return };
    cx.catalog.borrow_mut().arriving.remove(&name);
    cx.catalog.borrow_mut().later_codings.retain(|(.., it)| it != disk_name);
    let is_damaged = |entry: &Entry| entry.has_disk_name(name, disk_name);
    if cx.catalog.borrow().withdrawn.get(&name).is_some_and(is_damaged) {
        // Any other record of this name is still being written.
        return cx.catalog.borrow_mut().change_withdrawn(cx, name, Change::Lose);
    }
    let entry = cx.catalog.borrow().entry(name).cloned();
    if let Some(entry) = entry.filter(is_damaged) {
        lose(cx, name, entry.serial);
    } else if !cx.catalog.borrow().is_complete {
        cx.catalog.borrow_mut().dropped_early.insert(name);
    }
}

/// Drops a damaged record, and those that were coded against it.
pub(in crate::storage) fn lose(cx: &Rc<LocalStore>, name: Name, serial: u64) {
    let mut catalog = cx.catalog.borrow_mut();
    let Some(entry) = catalog.entry(name).filter(|entry| entry.serial == serial) else { return };
    if entry.is_flushed() {
        tracing::warn!(?name, "a record is damaged; it will be copied or computed again");
    }
    catalog.change_from(cx, name, Change::Lose);
}

/// Drops the blocks that this node computed for iterations which were then committed with other
/// cells, and what it went on to compute from them.
pub(crate) fn drop_wrong_blocks(cx: &Rc<LocalStore>, among: impl Iterator<Item = BlockId>) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    for id in among {
        let name = Name::Block(id);
        // A recomputed block stays, so that its run finds the difference and stops.
        let is_wrong = |it: &RecordMeta| !it.is_recomputed && !it.is_verified(&ledger, name);
        if !catalog.label(name).is_some_and(is_wrong) {
            continue;
        }
        tracing::error!(?name, "a block here differs from the committed one; test this machine");
        let is_derived = |&later: &Name| {
            catalog.label(later).is_some_and(|it| {
                it.past_len > 0 || !(ledger.keeps(later) && it.is_verified(&ledger, later))
            })
        };
        let wrong = successors(Some(name), |&name| successor(name).filter(is_derived));
        for name in Vec::from_iter(wrong) {
            catalog.change_from(cx, name, Change::Lose);
        }
        // This voids any receipt that was given for them.
        cx.must_rejoin.set(true);
        cx.fault_detected.notify();
    }
}

/// Does the same for all blocks. Only a commit that lists its blocks' digests can show a wrong one.
pub(in crate::storage) fn drop_all_wrong_blocks(cx: &Rc<LocalStore>) {
    let (ledger, catalog) = (cx.ledger(), cx.catalog.borrow());
    let committed = catalog.chains().flat_map(|chain| chain.at_checkpoints(&ledger));
    let listed =
        Vec::from_iter(committed.map(|(id, _)| id).filter(|&id| ledger.digest_of(id).is_some()));
    drop(catalog);
    drop_wrong_blocks(cx, listed.into_iter());
}

/// Marks the recomputed blocks of the simulations that have stopped.
pub(in crate::storage) fn suspect_stopped_runs(cx: &Rc<LocalStore>) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let has_stopped = |sim| {
        let sim = ledger.simulations.get(&sim);
        sim.is_some_and(|it| it.failure.is_some() || !it.verification.replay_failures.is_empty())
    };
    for (first, entries) in catalog.chains.iter_mut() {
        if matches!(first, Name::Block(id) if has_stopped(id.sim)) {
            entries.iter_mut().for_each(|entry| entry.is_suspect |= entry.label.is_recomputed);
        }
    }
}
