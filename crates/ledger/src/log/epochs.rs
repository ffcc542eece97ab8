//! Epochs distinguish a cluster's history from a history that it abandoned when it was restored
//! from a backup.
//!
//! A restored cluster gives out iterations, terms and ids a second time, so no name shows which
//! history a record or a log belongs to. Nor can a node tell a restore from a restart. Therefore
//! every start of the whole cluster logs a new random epoch, and every folder records the epochs
//! that its node has seen. A folder whose latest epoch is not in the ledger was written by another
//! history. PostgreSQL's timelines work in the same way.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::EpochId;

/// A folder that has missed this many starts of the whole cluster is refused.
pub const MAX_EPOCHS: usize = 256;

/// The most recent epochs of one history, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs(VecDeque<EpochId>);

impl Epochs {
    /// The current epoch, if any has begun.
    pub fn latest(&self) -> Option<EpochId> {
        self.0.back().copied()
    }

    /// Whether this history passes through `epoch`. Every history passes through `None`, which is
    /// the epoch of an empty folder.
    pub fn includes(&self, epoch: Option<EpochId>) -> bool {
        epoch.is_none_or(|epoch| self.iter().rev().any(|known| known == epoch))
    }

    /// The epochs, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = EpochId> {
        self.0.iter().copied()
    }

    /// The epochs from `first` on, or all if that is no longer among them.
    pub(crate) fn since(&self, first: EpochId) -> Epochs {
        let place = self.iter().position(|it| it == first).unwrap_or(0);
        Epochs(self.iter().skip(place).collect())
    }

    /// Appends `epoch`, unless it has begun already.
    pub fn begin(&mut self, epoch: EpochId) {
        if !self.0.contains(&epoch) {
            self.0.push_back(epoch);
        }
        if self.0.len() > MAX_EPOCHS {
            self.0.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_most_recent_epochs_are_kept() {
        let mut epochs = Epochs::default();
        (0..=MAX_EPOCHS as u64).flat_map(|id| [id, id]).for_each(|id| epochs.begin(EpochId(id)));
        assert_eq!(epochs.iter().count(), MAX_EPOCHS);
        assert!(epochs.includes(None) && epochs.includes(Some(EpochId(1))));
        assert!(!epochs.includes(Some(EpochId(0))));
    }
}
