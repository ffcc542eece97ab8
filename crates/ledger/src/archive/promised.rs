//! The commits that a simulation has promised to keep readable, wherever they are stored.
//!
//! After a restore most of them are only in the archive, so what the disks hold says little about
//! them. Whatever gives up commits, or reports on them, asks here.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Doubt, Error, Format, Iteration, Ledger, Simulation};

/// What can change in a simulation without a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the simulation's fields of the same names")]
pub struct Settings {
    pub retention: u64,
    pub readers: Vec<String>,
    pub tags: BTreeMap<String, Iteration>,
    #[serde(default, with = "crate::since_format_12")]
    pub doubt: Option<Doubt>,
}

/// A set of iterations, which has all the recent and future ones.
#[derive(Clone, Debug)]
pub struct Promised {
    /// It has every iteration from this one on.
    pub from: Iteration,
    single: BTreeSet<Iteration>,
    keep_every: Option<u64>,
}

impl Promised {
    /// Adds what `settings` promise while `newest` is the newest commit.
    pub fn add(&mut self, settings: &Settings, newest: Iteration) {
        self.from = self.from.min(newest.saturating_sub(settings.retention));
        self.single.extend(settings.tags.values());
    }

    /// The first of them from `iteration` on.
    fn next(&self, iteration: Iteration) -> Iteration {
        self.next_pinned(iteration).unwrap_or(Iteration::MAX).min(self.from.max(iteration))
    }

    /// The first from `iteration` on that is promised whatever the retention.
    pub fn next_pinned(&self, iteration: Iteration) -> Option<Iteration> {
        let multiple = self.keep_every.and_then(|it| iteration.checked_next_multiple_of(it));
        self.single.range(iteration..).next().copied().into_iter().chain(multiple).min()
    }

    /// What a simulation promises, given its settings and its newest commit.
    pub fn new(settings: &Settings, keep_every: Option<u64>, newest: Iteration) -> Promised {
        let mut promised = Promised { from: newest, single: BTreeSet::new(), keep_every };
        promised.add(settings, newest);
        promised
    }
}

impl Simulation {
    /// The present settings.
    pub fn settings(&self) -> Settings {
        let (retention, readers) = (self.definition.retention, self.definition.readers.clone());
        Settings {
            retention,
            readers,
            tags: self.all_tags(),
            doubt: self.verification.doubt.clone(),
        }
    }
}

impl Ledger {
    /// The commits of the retention, of tags and of `keep_every`, and those that may yet be tagged.
    pub fn promised(&self, sim: &Simulation) -> Promised {
        let newest = sim.committed.unwrap_or(sim.base.iteration);
        let mut promised = Promised::new(&sim.settings(), sim.definition.keep_every, newest);
        promised.from = promised.from.min(sim.oldest());
        for old in sim.succession.predecessors.iter().map(|id| &self.simulations[id]) {
            let end = old.committed.map_or(0, |last| last + 1).min(promised.from);
            promised.single.extend(old.oldest()..end);
        }
        promised
    }

    fn is_only_archived(&self, sim: &Simulation, iteration: Iteration) -> bool {
        self.format() >= Format::V11 && self.next_only_archived(sim, iteration) == Some(iteration)
    }

    /// Why a commit cannot be read from the disks, if it is promised and only the archive has it.
    pub(crate) fn only_archived(&self, sim: &Simulation, iteration: Iteration) -> Option<Error> {
        let name = &sim.name;
        self.is_only_archived(sim, iteration).then(|| {
            Error::Expired(format!(
                "iteration {iteration} of {name:?} is kept, but only in the archive. `read` and \
                 `fork` fetch it from there; over HTTP, `recall` it"
            ))
        })
    }

    /// An error if only the archive has a commit, and the cluster that prunes it would not see a tag.
    pub(crate) fn check_archive_keeps(
        &self,
        sim: &Simulation,
        iteration: Iteration,
    ) -> Result<(), Error> {
        if self.archive.writable().is_some() || !self.is_only_archived(sim, iteration) {
            return Ok(());
        }
        Err(Error::Conflict(format!(
            "iteration {iteration} of {:?} is only in an archive that this cluster does not write \
             to, so a tag cannot keep it. Fork it, or tag it in the archive's own cluster",
            sim.name
        )))
    }

    /// The first promised commit that only the archive has, from `start` on.
    pub(crate) fn next_only_archived(
        &self,
        sim: &Simulation,
        start: Iteration,
    ) -> Option<Iteration> {
        let lineage = &sim.watermark.as_ref().filter(|_| !sim.succession.is_superseded)?.lineage;
        let mut promised = self.promised(sim);
        // A longer retention does not bring back what had expired before, or was pruned.
        promised.from = promised.from.max(lineage.oldest());
        let first = promised.next(sim.first_commit.max(start));
        std::iter::successors(Some(first), |k| Some(promised.next(k + 1)))
            .take_while(|&k| k < sim.oldest())
            .find(|&k| sim.has_expired(k) && self.predecessor_with(sim.id, k).is_none())
    }
}
