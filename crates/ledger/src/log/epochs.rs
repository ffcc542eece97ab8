//! Epochs distinguish a cluster's history from a history that it abandoned when it was restored
//! from a backup.
//!
//! A restored cluster gives out iterations, terms and ids a second time, so no name shows which
//! history a record or a log belongs to. Nor can a node tell a restore from a restart. Therefore
//! every start of the whole cluster logs a new random epoch, and every folder records the epochs
//! that its node has seen. A folder whose latest epoch is not in the ledger was written by another
//! history. So was one that has followed an epoch past the entry at which the ledger's ended.
//! PostgreSQL's timelines work in the same way.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{EpochId, Index};

/// A folder that has missed this many starts of the whole cluster is refused.
pub const MAX_EPOCHS: usize = 256;

/// The most recent epochs of one history, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    ids: VecDeque<EpochId>,
    /// The entry that began the next epoch, for those that have ended since format 11.
    #[serde(with = "crate::since_format_11")]
    ends: BTreeMap<EpochId, Index>,
}

/// A committed entry, with the epoch that was the latest once it had been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The epoch.
    pub epoch: EpochId,
    /// The entry.
    pub index: Index,
}

impl Epochs {
    /// The current epoch, if any has begun.
    pub fn latest(&self) -> Option<EpochId> {
        self.ids.back().copied()
    }

    /// Whether this history passes through `epoch`. Every history passes through `None`, which is
    /// the epoch of an empty folder.
    pub fn includes(&self, epoch: Option<EpochId>) -> bool {
        epoch.is_none_or(|epoch| self.iter().rev().any(|known| known == epoch))
    }

    /// Whether this history left the epoch of `progress` before it got that far.
    pub fn lacks(&self, progress: Option<Progress>) -> bool {
        progress.is_some_and(|it| self.end_of(it.epoch).is_some_and(|end| end <= it.index))
    }

    /// The entry that began the epoch after `epoch`, if that is known.
    pub fn end_of(&self, epoch: EpochId) -> Option<Index> {
        self.ends.get(&epoch).copied()
    }

    /// Notes that the latest epoch is followed by another, which begins with the entry `end`.
    pub fn end_latest(&mut self, end: Index) {
        self.ends.extend(self.latest().map(|epoch| (epoch, end)));
    }

    /// The epochs, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = EpochId> {
        self.ids.iter().copied()
    }

    /// The epochs from `first` on, or all if that is no longer among them.
    pub(crate) fn since(&self, first: EpochId) -> Epochs {
        let place = self.iter().position(|it| it == first).unwrap_or(0);
        Epochs { ids: self.iter().skip(place).collect(), ends: self.ends.clone() }
    }

    /// Appends `epoch`, unless it has begun already.
    pub fn begin(&mut self, epoch: EpochId) {
        if !self.ids.contains(&epoch) {
            self.ids.push_back(epoch);
        }
        if self.ids.len() > MAX_EPOCHS {
            self.ids.pop_front().and_then(|oldest| self.ends.remove(&oldest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Decision, Entry, Ledger, Term};

    #[test]
    fn only_the_most_recent_epochs_are_kept() {
        let mut epochs = Epochs::default();
        (0..=MAX_EPOCHS as u64).flat_map(|id| [id, id]).for_each(|id| epochs.begin(EpochId(id)));
        assert_eq!(epochs.iter().count(), MAX_EPOCHS);
        assert!(epochs.includes(None) && epochs.includes(Some(EpochId(1))));
        assert!(!epochs.includes(Some(EpochId(0))));
    }

    #[test]
    fn a_history_lacks_the_entries_of_an_epoch_from_the_one_that_began_its_next() {
        let mut ledger = Ledger::default();
        for epoch in [7, 7, 8, 7].map(EpochId) {
            let (decisions, commands) = (vec![Decision::BeginEpoch(epoch)], Vec::new());
            ledger.apply(Entry { mark: (Term(1), 0), basis: ledger.index, decisions, commands });
        }
        let lacks = |epoch, index| {
            ledger.epochs.lacks(Some(Progress { epoch: EpochId(epoch), index: Index(index) }))
        };
        assert_eq!([lacks(7, 2), lacks(7, 3), lacks(8, 99)], [false, true, false]);
    }
}
