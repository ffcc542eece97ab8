//! Where a simulation's manifests are in the archive, and which of their contents still count.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{EpochId, Iteration, SimId};

/// Where the manifests of a simulation are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The id by which clients know the simulation. Every restore keeps it.
    pub id: SimId,
    /// The name of the simulation's folder, which only its own branches share.
    pub folder: String,
    /// Who wrote the stretches from each number on. A history that goes back to an earlier point
    /// repeats numbers, but under another author, and so overwrites nothing.
    pub authors: BTreeMap<u64, Author>,
    /// The number of complete stretches.
    pub stretches: u64,
    /// The first anchor that was archived. Of earlier commits, only the pinned ones can be read.
    pub start: Iteration,
    /// The restores to an earlier commit, oldest first.
    pub cuts: Vec<Cut>,
    /// What has been pruned.
    pub pruned: Pruned,
    /// The simulation's [`birth`](crate::Simulation::birth).
    #[serde(default, with = "crate::since_format_10")]
    pub birth: EpochId,
    /// Tells apart the histories that share the folder. It is 0 unless a ledger has lost this one.
    #[serde(default, with = "crate::since_format_10")]
    pub branch: u64,
}

/// One simulation of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment above covers the fields")]
pub struct Author {
    pub epoch: EpochId,
    pub sim: SimId,
}

/// Ends a history within a stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// It applies to the stretches with lower numbers.
    pub stretches: u64,
    /// Their commits from this one on were abandoned.
    pub commits_end: Iteration,
    /// Their batches from this sequence on were abandoned.
    pub sequences_end: u64,
}

/// The progress of pruning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruned {
    /// Of the commits before this archived state, only the pinned ones can be read.
    pub before: Iteration,
    /// The stretches with lower numbers have no more files to delete.
    pub stretches: u64,
}

impl Lineage {
    /// A name that no other history has.
    pub fn history(&self) -> String {
        if self.branch == 0 { self.folder.clone() } else { self.branch_name() }
    }

    /// The name under which this history is released for pruning, if its folder is to stay.
    pub fn branch_name(&self) -> String {
        format!("{}.{:016x}", self.folder, self.branch)
    }

    /// A lineage with only the folder and the branch of a [`history`](Self::history).
    pub fn named(history: &str) -> Lineage {
        // A folder's name has a hyphen after its last dot.
        let parse = |(folder, branch)| Some((folder, u64::from_str_radix(branch, 16).ok()?));
        let (folder, branch) = history.rsplit_once('.').and_then(parse).unwrap_or((history, 0));
        Lineage { folder: folder.into(), branch, ..Lineage::default() }
    }

    /// Whether its folder or its branch has one of these names.
    pub fn is_among(&self, released: &BTreeSet<String>) -> bool {
        released.contains(&self.folder) || released.contains(&self.branch_name())
    }

    /// Who wrote the stretch with this number.
    pub fn author_of(&self, number: u64) -> Author {
        self.authors.range(..=number).next_back().map(|it| *it.1).unwrap_or_default()
    }

    /// The branch that this becomes if `other` replaces it, unless `other` has all its manifests.
    pub fn branch_from(&self, other: &Lineage) -> Option<u64> {
        let last = self.stretches.checked_sub(1)?;
        let author = self.author_of(last);
        let is_shared = last < other.stretches && other.author_of(last) == author;
        (!is_shared).then_some(author.epoch.0.wrapping_add(author.sim.0).max(1))
    }

    /// Whether this has all of `other`, and later stretches too.
    pub fn continues(&self, other: &Lineage) -> bool {
        self.stretches > other.stretches
            && other.branch_from(self).is_none()
            && (&self.cuts, self.pruned) == (&other.cuts, other.pruned)
    }

    /// Whether a catalog of `author` is followed by manifests that it does not count. Later
    /// manifests of another author belong to a history that was abandoned.
    pub fn is_continued_by(&self, author: Author) -> bool {
        self.authors.values().next_back() == Some(&author)
    }

    /// Whether the catalog has to count the newest manifest: because a restore would not look for
    /// it, or because it is its author's first, so that a missing folder would not be noticed.
    pub(super) fn must_be_counted(&self, author: Author) -> bool {
        !self.is_continued_by(author) || self.authors.contains_key(&(self.stretches - 1))
    }

    /// Of the commits before this one, only the pinned ones can be read.
    pub fn oldest(&self) -> Iteration {
        self.start.max(self.pruned.before)
    }

    /// Whether no manifest has followed the last cut, so that the last one has old settings.
    pub fn ends_with_cut(&self) -> bool {
        self.cuts.last().is_some_and(|cut| cut.stretches == self.stretches)
    }

    /// Abandons all that follows `cut`. The last commit that is left is recomputed from `state`.
    pub fn cut(&mut self, cut: Cut, state: Iteration) {
        self.stretches = cut.stretches;
        self.authors.split_off(&cut.stretches);
        self.cuts.iter_mut().for_each(|it| it.stretches = it.stretches.min(cut.stretches));
        self.cuts.push(cut);
        (self.start, self.pruned.before) = (self.start.min(state), self.pruned.before.min(state));
        self.pruned.stretches = self.pruned.stretches.min(cut.stretches);
    }
}
