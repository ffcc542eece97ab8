//! Whether the ledger and its archive still have one history. Either can be put back from a copy.
//!
//! A ledger that was copied back begins a new epoch, as after any restart. So each epoch first
//! compares the ledger with the archive, and takes no batches and makes no commits until then. To
//! notice an archive that was put back, the ledger remembers the last files that were written.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::lineage::Lineage;
use crate::{EpochId, Epochs, Error, Format, Index, Iteration, Ledger, Run, SimId};

/// Manifests that are written at the same time can be reported in another order, so the last to be
/// reported need not be the last that was written.
const LAST_MANIFESTS: usize = 8;

/// What is said while the archive has a history that the ledger lacks.
pub const BEHIND: &str = "the archive has later work of this cluster, which its voters lack, as if \
    their folders had been copied back. So it serves no simulation. If the newest folders exist, stop \
    ALL nodes, delete `members/frontier-*` in every cluster folder, and only then start all on those \
    folders. Or restore the archive on a new cluster. \
    To go on from here, and keep the later commits as a branch, run `stratus archive set LOCATION \
    --take-over`";

/// What the ledger knows in order to notice that it, or its archive, has gone back in time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Continuity {
    /// How the ledger compares with the archive.
    pub comparison: Comparison,
    /// Each epoch that has ended since the last catalog, with the first entry of the next.
    ended: BTreeMap<EpochId, Index>,
    /// The epoch in which the ledger was last found to be behind.
    fell_behind_in: Option<EpochId>,
    /// The last entry that changed the archive's configuration. Older reports do not count.
    configured_at: Index,
    /// The term and the index of the newest catalog.
    pub last_catalog: Option<[u64; 2]>,
    /// The simulations whose manifests were last reported, newest first.
    last_finished: VecDeque<SimId>,
}

/// How a ledger compares with its archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// The archive has nothing that the ledger lacks, or has not answered, or there is none.
    #[default]
    Passed,
    /// An epoch has begun at this entry, and has yet to read the archive.
    Due(Index),
    /// The ledger lacks a part of its own cluster's history.
    Behind,
}

impl Continuity {
    /// Whether this entry of `epoch` came after the last one of that epoch that the ledger has.
    pub fn lacks(&self, (epoch, index): (EpochId, Index)) -> bool {
        self.ended.get(&epoch).is_some_and(|&end| end <= index)
    }

    /// Whether the ledger is behind, if it has ever been.
    pub fn is_still_behind(&self) -> Option<bool> {
        self.fell_behind_in.map(|_| self.comparison == Comparison::Behind)
    }

    /// An error while the comparison is due.
    pub fn check_compared(&self) -> Result<(), Error> {
        let message = "the cluster has restarted, and is reading its archive; try again";
        match self.comparison {
            Comparison::Due(_) => Err(Error::Unavailable(message.into())),
            _ => Ok(()),
        }
    }

    /// An error if batches and new commits could branch off a history that the archive has.
    pub fn check_current(&self) -> Result<(), Error> {
        match self.comparison {
            Comparison::Behind => Err(Error::Unavailable(BEHIND.into())),
            _ => self.check_compared(),
        }
    }
}

impl Ledger {
    /// The epochs whose folders may join. A folder that was last used before the ledger fell behind
    /// may have the later work, which a join would overwrite. So it waits for the operator's choice.
    pub fn welcome_epochs(&self) -> Epochs {
        let Continuity { comparison, fell_behind_in, .. } = self.archive.continuity;
        let first = fell_behind_in.filter(|_| comparison == Comparison::Behind);
        first.map_or_else(|| self.epochs.clone(), |it| self.epochs.since(it))
    }

    /// The lineages whose last manifests are the newest in the archive.
    pub fn last_archived_lineages(&self) -> impl Iterator<Item = &Lineage> {
        let sims = self.archive.continuity.last_finished.iter();
        sims.filter_map(|id| Some(&self.simulations.get(id)?.listed_watermark()?.lineage))
    }

    /// The last iteration that `run` may open while the ledger is not known to be current.
    pub(crate) fn last_without_branching(&self, run: &Run) -> Iteration {
        let sim = &self.simulations[&run.sim];
        match self.archive.continuity.comparison {
            Comparison::Due(_) | Comparison::Behind if sim.restoring.is_none() => {
                run.opened().max(sim.committed.unwrap_or(0))
            }
            _ => Iteration::MAX,
        }
    }

    /// Notes that the latest epoch is about to be followed by `next`.
    pub(crate) fn end_epoch(&mut self, next: EpochId) {
        let is_new = self.format() >= Format::V11 && !self.epochs.includes(Some(next));
        let Some(epoch) = self.epochs.latest().filter(|_| is_new) else { return };
        self.epochs.end_latest(self.index);
        let ended = &mut self.archive.continuity.ended;
        ended.retain(|&it, _| self.epochs.includes(Some(it)));
        ended.insert(epoch, self.index);
        self.begin_comparison();
    }

    /// Holds back new work until the next catalog has been written, which reads the last one.
    pub(crate) fn begin_comparison(&mut self) {
        if self.archive.writable().is_some() {
            self.archive.continuity.comparison = Comparison::Due(self.index);
            self.note_catalog_change();
        }
    }

    pub(super) fn note_configuration(&mut self) {
        let continuity = &mut self.archive.continuity;
        if self.archive.config.is_none() {
            *continuity =
                Continuity { fell_behind_in: continuity.fell_behind_in, ..<_>::default() };
        }
        (continuity.comparison, continuity.configured_at) = (Comparison::Passed, self.index);
    }

    pub(super) fn note_catalog(&mut self, term: u64, index: Index) {
        let continuity = &mut self.archive.continuity;
        if index >= continuity.configured_at {
            continuity.last_catalog = continuity.last_catalog.max(Some([term, index.0]));
            continuity.ended.retain(|_, end| *end > index);
            self.end_comparison(index);
        }
    }

    pub(super) fn note_manifest(&mut self, sim: SimId) {
        let last = &mut self.archive.continuity.last_finished;
        last.retain(|&it| it != sim);
        last.push_front(sim);
        last.truncate(LAST_MANIFESTS);
    }

    /// Ends the comparison that was due as of this entry.
    pub(super) fn end_comparison(&mut self, as_of: Index) {
        let comparison = &mut self.archive.continuity.comparison;
        if matches!(*comparison, Comparison::Due(since) if since <= as_of) {
            *comparison = Comparison::Passed;
        }
    }

    /// Leaves the archive to the later history that a node has found in it, as of an entry.
    pub(super) fn fall_behind(&mut self, location: &str, as_of: Index) {
        if as_of >= self.archive.continuity.configured_at && self.lose_archive(location) {
            let continuity = &mut self.archive.continuity;
            continuity.comparison = Comparison::Behind;
            continuity.fell_behind_in = self.epochs.latest();
        }
    }
}
