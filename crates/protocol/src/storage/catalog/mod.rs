//! The records on this node's disk, and the promises made about them.
//!
//! `states.rs` lists every change of a record's state, and [`Catalog::apply`] carries each out.

mod chains;
mod damage;
mod entry;
mod inventory;
mod recover;
mod release;
mod states;
mod write;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use stratus_grid::Digest;

pub(super) use chains::{Chain, predecessor};
use chains::{Chains, later, successor};
pub(super) use damage::{drop_all_wrong_blocks, lose, suspect_stopped_runs};
pub(crate) use damage::{drop_wrong_blocks, on_corruption};
pub(super) use entry::Entry;
pub use inventory::StoredRecords;
pub(crate) use recover::{choose_codings, recover, recover_deferred};
pub(super) use release::release_suspects;
pub(crate) use release::{release_abandoned, release_leftovers, release_surplus, release_unwanted};
pub(super) use states::Change;
use states::State;
pub(super) use write::replace;
pub(crate) use write::{arrival, flushed, store};

use super::LocalStore;
use crate::ledger::{ANCHOR_INTERVAL, Holdings, Pages};
use crate::message::RecordMeta;
use crate::{BlockId, Effect, FileId, Index, Ledger, Name, StateId};

/// The index of this node's records. If it has a record, it also has that record's whole chain.
#[derive(Default)]
pub(crate) struct Catalog {
    /// The records that are being written or are flushed.
    chains: Chains,
    /// The withdrawn records. Another record may be written under the name of one.
    pub(super) withdrawn: BTreeMap<Name, Entry>,
    /// The records that their second holders have yet to request. Their payloads stay in memory.
    awaited: BTreeSet<Name>,
    /// The records that the start found beside an earlier coding, until [`choose_codings`].
    later_codings: Vec<recover::Found>,
    last_serial: u64,
    /// Whether the deferred records that were on the disk at the start have been added.
    is_complete: bool,
    /// The deferred records that were released or found damaged before `is_complete` was set. The
    /// list of verified records may still include them.
    dropped_early: BTreeSet<Name>,
    /// The parcels whose slices are being written, unless the disk has reported a fault in one.
    pub(super) arriving: BTreeSet<Name>,
    /// The ledger's index when [`Catalog::holdings`] was last called.
    pub last_claim: Cell<Index>,
}

impl Catalog {
    pub fn len(&self) -> usize {
        self.chains().map(|chain| chain.entries.len()).sum::<usize>() + self.withdrawn.len()
    }

    /// The label of a record that is flushed or is being written.
    pub fn label(&self, name: Name) -> Option<&RecordMeta> {
        self.entry(name).map(|entry| &entry.label)
    }

    /// The label of a block, if the next may be coded against it. An anchor that is still a
    /// difference ends its chain, since only the end of a chain can be rewritten whole.
    pub fn base_label(&self, id: BlockId) -> Option<&RecordMeta> {
        let label = self.label(Name::Block(id));
        label.filter(|it| it.past_len == 0 || !id.iteration.is_multiple_of(ANCHOR_INTERVAL))
    }

    /// The size of a record's payload.
    pub fn bytes(&self, name: Name) -> Option<u64> {
        self.entry(name).map(|entry| entry.bytes)
    }

    pub fn is_flushed(&self, name: Name) -> bool {
        self.entry(name).is_some_and(Entry::is_flushed)
    }

    /// Whether a record is flushed and verified, so that this node may be listed as its holder.
    pub(super) fn can_claim(&self, ledger: &Ledger, name: Name) -> bool {
        self.entry(name).is_some_and(|it| it.is_flushed() && it.label.is_verified(ledger, name))
    }

    /// Whether a record is here that was recomputed, and is not known to have the committed cells.
    pub fn is_unverified_recomputation(&self, ledger: &Ledger, name: Name) -> bool {
        self.label(name).is_some_and(|it| it.is_recomputed && !it.is_verified(ledger, name))
    }

    /// Whether all the records of a value can be claimed.
    pub fn holds(&self, ledger: &Ledger, name: Name) -> bool {
        ledger.records_of(name).all(|record| self.can_claim(ledger, record))
    }

    /// Those of `names` that can be claimed and that the ledger keeps. A file's pages come in order.
    pub fn holdings(&self, ledger: &Ledger, names: impl Iterator<Item = Name>) -> Holdings {
        let (mut blocks, mut parcels) = (BTreeMap::<StateId, Vec<_>>::new(), Vec::new());
        let mut files = BTreeMap::<FileId, Pages>::new();
        for name in names.filter(|&name| ledger.keeps(name) && self.can_claim(ledger, name)) {
            match name {
                Name::Block(id) => blocks.entry(id.state()).or_default().push(id.block),
                Name::Parcel(id) => parcels.push(id),
                Name::Page(id, page) => {
                    let pages = files.entry(id).or_default();
                    match pages.last_mut().filter(|last| last.end == page) {
                        Some(last) => last.end += 1,
                        None => pages.push(page..page + 1),
                    }
                }
            }
        }
        let with_differences =
            blocks.keys().copied().filter(|&it| self.has_differences(ledger, it)).collect();
        let (blocks, files) = (blocks.into_iter().collect(), files.into_iter().collect());
        self.last_claim.set(ledger.index);
        Holdings { as_of: ledger.index, blocks, parcels, files, with_differences }
    }

    /// Whether any block of a kept commit is here as a difference.
    pub fn has_differences(&self, ledger: &Ledger, state: StateId) -> bool {
        let mut blocks =
            ledger.checkpoints.get(&state).into_iter().flat_map(|it| it.plan().blocks());
        blocks.any(|it| self.label(Name::Block(state.block(it))).is_some_and(|it| it.past_len > 0))
    }

    /// Whether a record is flushed, and neither another record nor an iteration or upload that is
    /// under way may rely on it.
    pub fn is_at_rest(&self, ledger: &Ledger, name: Name) -> bool {
        let is_in_use = |id: BlockId| {
            ledger.simulation(id.sim).is_ok_and(|sim| sim.committed.is_none())
                || [0, 1].iter().any(|later| ledger.is_open(id.sim, id.iteration + later))
        };
        self.is_flushed(name)
            && !self.is_base(name)
            && !matches!(name, Name::Block(id) if is_in_use(id))
    }

    /// Whether the deferred records have been verified.
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.records().map(|(name, _)| name)
    }

    /// The last record of each chain.
    pub fn ends(&self) -> impl Iterator<Item = Name> {
        self.chains().map(Chain::end)
    }

    pub(super) fn chains(&self) -> impl DoubleEndedIterator<Item = Chain<'_>> + ExactSizeIterator {
        self.chains.iter()
    }

    fn records(&self) -> impl DoubleEndedIterator<Item = (Name, &Entry)> {
        self.chains().flat_map(Chain::records)
    }

    /// The records that are here, or may yet be read again, and lack copies on the nodes that stay.
    /// The ledger does not know of a withdrawn record, nor of one that has just been restored.
    pub fn scarce_records(&self, ledger: &Ledger) -> Vec<Name> {
        // A piece whose upload was never recorded is sent again, and is not repaired.
        let is_unrecorded = |name| {
            let is_loading =
                |id: BlockId| ledger.simulation(id.sim).is_ok_and(|it| it.committed.is_none());
            matches!(name, Name::Block(id) if is_loading(id)) && ledger.holders(name).is_empty()
        };
        let sound = self.names().filter(|&it| self.can_claim(ledger, it) && !is_unrecorded(it));
        let is_scarce = |&name: &Name| {
            let is_passing = matches!(name, Name::Block(id) if !ledger.is_durable(id.state()));
            let wanted = if is_passing { 1 } else { ledger.copies_wanted_after_drains() };
            ledger.keeps(name) && ledger.non_draining(&ledger.holders(name)).len() < wanted
        };
        sound.chain(self.withdrawn.keys().copied()).filter(is_scarce).collect()
    }

    /// The deferred records, or `None` until those that were on the disk have been verified.
    pub fn deferred(&self) -> Option<Vec<Name>> {
        let deferred = self.records().filter(|(_, entry)| entry.label.is_deferred);
        self.is_complete.then(|| deferred.map(|(name, _)| name).collect())
    }

    /// Drops the flushed payloads that only spare second holders a read of the disk.
    pub(super) fn shed_awaited(&mut self) {
        std::mem::take(&mut self.awaited).into_iter().for_each(|it| self.set_awaited(it, false));
    }

    /// Sets whether another node has yet to request a record. An awaited record stays in memory.
    pub fn set_awaited(&mut self, name: Name, awaited: bool) {
        let Some(entry) = self.chains.get_mut(name) else { return };
        if awaited {
            self.awaited.insert(name);
        } else {
            self.awaited.remove(&name);
            entry.payload.take_if(|_| entry.state == State::Flushed);
        }
    }

    pub(super) fn has_chains(&self) -> bool {
        self.chains().any(|chain| chain.entries.len() > 1)
    }

    pub(super) fn entry(&self, name: Name) -> Option<&Entry> {
        self.chains.get(name)
    }

    /// Whether a record is a flushed difference that no other record was coded against.
    pub(super) fn ends_chain(&self, name: Name) -> bool {
        self.entry(name).is_some_and(Entry::is_flushed_difference) && !self.is_base(name)
    }

    /// Whether the last record of `chain` [ends](Self::ends_chain) it. This searches for no record.
    pub(super) fn has_flushed_end(&self, chain: Chain<'_>) -> bool {
        chain.entries.last().is_some_and(Entry::is_flushed_difference)
            && !self.is_base_of_withdrawn(chain.end())
    }

    /// Whether another record was coded against the record `name`, even one that is withdrawn.
    fn is_base(&self, name: Name) -> bool {
        self.chains.starting_at(name).len() > 1 || self.is_base_of_withdrawn(name)
    }

    fn is_base_of_withdrawn(&self, name: Name) -> bool {
        let next = successor(name).and_then(|next| self.withdrawn.get(&next));
        next.is_some_and(|next| next.label.past_len > 0)
    }

    /// The sum of the digests of the `count` iterations of a block before `id`, if all are here.
    pub(super) fn past_digest(&self, id: BlockId, count: u8) -> Option<Digest> {
        let digest = |back| Some(self.label(Name::Block(id.earlier(back)?))?.summary.digest);
        (1..=count.into()).map(digest).sum()
    }

    /// Whether all that a record was coded against is here.
    fn supports(&self, name: Name, label: &RecordMeta) -> bool {
        let (Name::Block(id), 1..) = (name, label.past_len) else { return label.past_len == 0 };
        let before = predecessor(name).and_then(|before| self.label(before));
        before.is_some_and(|before| label.past_len - 1 <= before.past_len)
            && self.past_digest(id, label.past_len) == Some(label.past_digest)
    }

    /// Whether a withdrawn record's chain is here, and nothing is being written in its place.
    pub(super) fn can_restore(&self, name: Name, entry: &Entry) -> bool {
        self.label(name).is_none() && self.supports(name, &entry.label)
    }

    /// Changes a record that counts and those that were coded against it, the newest first.
    pub(super) fn change_from(&mut self, cx: &LocalStore, name: Name, change: Change) {
        for name in (0..self.chains.starting_at(name).len()).rev().map(|at| later(name, at)) {
            let entry = self.chains.pop(name).expect("it is the end of its chain");
            self.apply(cx, name, entry, change);
        }
    }

    pub(super) fn change_withdrawn(&mut self, cx: &LocalStore, name: Name, change: Change) {
        if let Some(entry) = self.withdrawn.remove(&name) {
            self.apply(cx, name, entry, change);
        }
    }

    /// Changes the state of a record that is new or has been taken out, and puts it where the records
    /// of its new state are.
    fn apply(&mut self, cx: &LocalStore, name: Name, mut entry: Entry, change: Change) {
        let (state, breaks_promise) = entry.state.after(change);
        if std::mem::replace(&mut entry.state, state).counts() {
            if let Name::Block(id) = name
                && change != Change::Supersede
            {
                cx.memory.borrow_mut().remove_cells(id);
            }
            self.awaited.remove(&name);
            (entry.payload, entry.withdrawn_in) = (None, cx.me.get());
            cx.meter.count(|counters| counters.stored_bytes -= entry.bytes);
            cx.notify(name);
        } else {
            entry.serial = self.next_serial();
            let past_len = entry.label.past_len;
            self.later_codings.retain(|(it, label, ..)| (*it, label.past_len) != (name, past_len));
        }
        if breaks_promise {
            cx.must_rejoin.set(true);
            cx.fault_detected.notify();
        }
        match state {
            State::Absent if change == Change::Reconsider => {}
            State::Absent => self.free_pages(cx, name, &entry),
            State::Withdrawn => drop(self.withdrawn.insert(name, entry)),
            State::Writing | State::Flushed => {
                cx.meter.count(|counters| counters.stored_bytes += entry.bytes);
                self.chains.push(name, entry);
                cx.notify(name);
            }
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// Frees a record that has left the catalog. A withdrawn record and the one that is being written
    /// in its place can have one name on the disk, which stays until both have left.
    fn free_pages(&mut self, cx: &LocalStore, name: Name, entry: &Entry) {
        if let Some(slices) = entry.slices {
            return slices.release(cx, name);
        }
        let label = &entry.label;
        let mut others = self.entry(name).into_iter().chain(self.withdrawn.get(&name));
        if others.all(|other| other.slices.is_some() || other.label.past_len != label.past_len) {
            self.dropped_early.extend((label.is_deferred && !self.is_complete).then_some(name));
            cx.rt.emit(Effect::Release(label.disk_name(name)));
        }
    }
}

#[cfg(test)]
mod tests {
    use stratus_grid::Block;

    use super::*;
    use crate::ledger::Summary;

    fn name(block: u64, iteration: u64) -> Name {
        Name::Block(BlockId { sim: crate::SimId(1), block: Block::at(1, block), iteration })
    }

    #[test]
    fn a_difference_is_refused_on_top_of_other_cells() {
        let summary = Summary { digest: Digest(7), statistics: Vec::new() };
        let mut catalog = Catalog::default();
        catalog.chains.push(name(0, 1), Entry::new(RecordMeta { summary, ..<_>::default() }, 0));
        let is_accepted = |past_digest| {
            let label = RecordMeta { past_len: 1, past_digest, ..RecordMeta::default() };
            catalog.supports(name(0, 2), &label)
        };
        assert_eq!([Digest(7), Digest(13)].map(is_accepted), [true, false]);
    }

    #[test]
    fn a_whole_record_begins_a_chain_and_a_difference_extends_one() {
        let mut catalog = Catalog::default();
        let records = [(0, 3, 0), (0, 1, 0), (0, 2, 1), (1, 4, 0), (0, 4, 1), (0, 5, 2)];
        for (block, iteration, past_len) in records {
            let label = RecordMeta { past_len, ..RecordMeta::default() };
            catalog.chains.push(name(block, iteration), Entry::new(label, 0));
        }
        assert_eq!(Vec::from_iter(catalog.ends()), [name(0, 2), name(0, 5), name(1, 4)]);
        assert!(catalog.names().is_sorted() && catalog.len() == records.len());
        let bases = (0..7).filter(|&iteration| catalog.is_base(name(0, iteration)));
        assert_eq!(Vec::from_iter(bases), [1, 3, 4]);
        assert!(catalog.label(name(1, 3)).is_none() && catalog.chains.pop(name(0, 6)).is_none());
    }
}
