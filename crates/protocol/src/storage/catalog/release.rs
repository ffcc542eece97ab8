//! Releases the records that nothing needs any more.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

use super::{Catalog, Change, Entry, later};
use crate::storage::LocalStore;
use crate::storage::settings::SUPERSEDED_DISK_DIVISOR;
use crate::{BlockId, FileId, Ledger, Name};

/// Releases the unverified blocks that each new recomputation would take over from an earlier one.
/// That one may have stopped at them, while this node lagged. It also releases what has been
/// abandoned. This must be called before a run's first task starts.
pub(crate) fn release_leftovers(cx: &Rc<LocalStore>) {
    // Until the join, the ledger may be older than the disk.
    let (ledger, known, Some(_)) = (cx.ledger(), cx.last_run.get(), cx.id()) else { return };
    for (&id, run) in ledger.runs.range((Excluded(known), Unbounded)) {
        cx.last_run.set(id);
        // A fork's first commit has its parent's name, and the parent may be deleted by now.
        let named = [run.sim, ledger.simulations[&run.sim].base.sim];
        if named.iter().any(|&it| ledger.last_abandonment(it).is_some()) && run.replay_to.is_none()
        {
            release_abandoned(cx);
            let is_committed =
                |id: &BlockId| Some(id.iteration) <= ledger.simulations[&run.sim].committed;
            cx.attempts.borrow_mut().retain(|(id, _), _| id.sim != run.sim || is_committed(id));
        }
        if Some(run.done) >= ledger.simulations[&run.sim].committed {
            continue;
        }
        // Only the runs that this node knew can have its receipts.
        let older = ledger.runs_of(run.sim).filter(|&(id, _)| id <= known);
        let is_promised = |k| older.clone().any(|(_, it)| it.placement(k).is_some());
        let is_ahead = |id: &BlockId| id.sim == run.sim && id.iteration > run.done;
        let mut catalog = cx.catalog.borrow_mut();
        for id in recomputed_blocks(&catalog).into_iter().filter(is_ahead) {
            let name = Name::Block(id);
            if catalog.is_unverified_recomputation(&ledger, name)
                && !is_promised(id.iteration)
                && !catalog.is_base(name)
            {
                catalog.change_from(cx, name, Change::Release);
            }
        }
    }
}

/// Releases the suspect blocks that nothing needs, and returns the kept ends of the chains that
/// still begin with one. `may_have_promised` is as for [`release_unwanted`].
pub(in crate::storage) fn release_suspects(
    cx: &Rc<LocalStore>,
    may_have_promised: bool,
) -> Vec<BlockId> {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let is_kept = |catalog: &Catalog, name| ledger.keeps(name) && catalog.can_claim(&ledger, name);
    let mut ends = BTreeSet::new();
    for id in recomputed_blocks(&catalog) {
        let name = Name::Block(id);
        let is_promised = may_have_promised && ledger.is_open(id.sim, id.iteration);
        let is_suspect = catalog.entry(name).is_some_and(|it| it.is_suspect && it.is_flushed());
        if !is_suspect || is_promised && !catalog.is_base(name) || is_kept(&catalog, name) {
            continue;
        }
        if !catalog.is_base(name) {
            catalog.change_from(cx, name, Change::Release);
        } else if let last @ Name::Block(end) =
            later(name, catalog.chains.starting_at(name).len() - 1)
        {
            ends.extend((catalog.ends_chain(last) && is_kept(&catalog, last)).then_some(end));
        }
    }
    ends.into_iter().collect()
}

/// Releases a copy that has been made again elsewhere, since no disk space is reserved for it.
pub(crate) fn release_surplus(cx: &Rc<LocalStore>, name: Name) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    if catalog.is_at_rest(&ledger, name) && ledger.is_surplus_on(cx.config.disk, name) {
        catalog.change_from(cx, name, Change::Release);
    }
}

/// Releases the blocks that may be from the abandoned tail of a rescue, whether or not they count,
/// and those that were coded against them. A release is not durable, so every join repeats this.
pub(crate) fn release_abandoned(cx: &Rc<LocalStore>) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let abandoned = |(name, entry): (Name, &Entry)| {
        ledger.is_abandoned(name, entry.label.stored_at).then_some(name)
    };
    for name in Vec::from_iter(catalog.records().filter_map(abandoned)) {
        catalog.change_from(cx, name, Change::Release);
    }
    let withdrawn = catalog.withdrawn.iter().map(|(&name, entry)| (name, entry));
    for name in Vec::from_iter(withdrawn.filter_map(abandoned)) {
        catalog.change_withdrawn(cx, name, Change::Release);
    }
}

/// Whether a superseded block lies between the last anchor and a head that is under way.
fn may_help_rebuild(ledger: &Ledger, name: Name) -> bool {
    let Name::Block(id) = name else { return false };
    ledger.head(id.sim).is_some_and(|(_, head)| {
        let anchor = ledger.simulations[&id.sim].anchors.range(..=head.done).next_back();
        head.open.front().is_some_and(|next| next.chain_blocks > 0)
            && anchor.is_some_and(|&anchor| anchor < id.iteration && id.iteration < head.done)
    })
}

/// Releases every record that the ledger does not keep and that no kept record was coded against.
/// Records of open iterations stay if this incarnation may have given receipts for them. Some
/// superseded records stay while there is disk space.
///
/// Each chain is searched from its end, so the bases of a wanted record cost nothing.
pub(crate) fn release_unwanted(cx: &Rc<LocalStore>, may_have_promised: bool) {
    let (ledger, mut catalog) = (cx.ledger(), cx.catalog.borrow_mut());
    let has_space = cx.failed_write.get().is_none() && ledger.full_disks() == 0;
    let mut spare_bytes =
        if has_space { cx.config.disk_bytes / SUPERSEDED_DISK_DIVISOR } else { 0 };
    let is_in_flight = |name| match name {
        Name::Block(id) => may_have_promised && ledger.is_open(id.sim, id.iteration),
        Name::Parcel(id) | Name::Page(FileId(id), _) => {
            !ledger.keeps(name) && ledger.is_uploading(id)
        }
    };
    let is_wanted = |(name, entry): (Name, &Entry)| {
        !entry.is_flushed()
            || is_in_flight(name)
            || ledger.keeps(name) && entry.label.is_verified(&ledger, name)
            || catalog.is_base_of_withdrawn(name)
    };
    let mut unwanted = Vec::new();
    for chain in catalog.chains().rev() {
        let is_spare = |(name, entry): (Name, &Entry)| {
            spare_bytes > 0 && !entry.is_suspect && may_help_rebuild(&ledger, name)
        };
        let last = chain.records().rposition(|it| is_wanted(it) || is_spare(it));
        let count = last.map_or(0, |last| last + 1);
        let spare = chain.records().take(count).rev().take_while(|&it| !is_wanted(it));
        spare_bytes = spare_bytes.saturating_sub(spare.map(|(_, entry)| entry.bytes).sum());
        unwanted.extend((count < chain.entries.len()).then(|| later(chain.first, count)));
    }
    let closed = catalog.awaited.iter().copied().filter(|&name| !is_in_flight(name));
    Vec::from_iter(closed).into_iter().for_each(|name| catalog.set_awaited(name, false));
    unwanted.into_iter().for_each(|name| catalog.change_from(cx, name, Change::Release));
}

/// The recomputed blocks, with the end of each chain first.
fn recomputed_blocks(catalog: &Catalog) -> Vec<BlockId> {
    let recomputed = catalog.records().rev().filter(|(_, entry)| entry.label.is_recomputed);
    let block = |(name, _)| if let Name::Block(id) = name { Some(id) } else { None };
    recomputed.filter_map(block).collect()
}
