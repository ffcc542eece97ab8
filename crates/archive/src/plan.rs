//! Finds what the restore of a commit needs: an archived state, and the stretches that follow it.

use std::collections::BTreeMap;

use stratus_protocol::ledger::{
    CommitRecord, Cut, Definition, HistoryIndex, Probe, Restore, Restored, Watermark,
};
use stratus_protocol::{Error, Iteration};

use crate::Result;
use crate::folder::Folder;
use crate::format::{Manifest, ProbeFile, State};
use crate::index::indexable;

/// The commits that pruning spares.
pub(crate) struct Pins {
    pub tags: BTreeMap<String, Iteration>,
    pub keep_every: Option<u64>,
}

/// A state that an earlier attempt could not read, and why.
#[derive(Clone)]
pub(crate) struct DamagedState {
    pub iteration: Iteration,
    pub why: String,
}

impl Pins {
    /// The first pinned commit from `iteration` on.
    pub fn next(&self, iteration: Iteration) -> Option<Iteration> {
        let tagged = self.tags.values().copied().filter(|&it| it >= iteration);
        tagged.chain(self.keep_every.and_then(|it| iteration.checked_next_multiple_of(it))).min()
    }
}

pub(crate) fn not_archived(iteration: Iteration) -> Error {
    Error::NotFound(format!("iteration {iteration} is not in the archive"))
}

impl Folder {
    /// An error if a commit has been pruned.
    pub fn check_kept(&self, iteration: Iteration, pins: &Pins) -> Result<()> {
        let is_kept =
            iteration >= self.lineage.pruned.before || pins.next(iteration) == Some(iteration);
        if is_kept { Ok(()) } else { Err(not_archived(iteration)) }
    }

    /// The number of the manifest that has a commit, if any has.
    async fn number_of(&self, iteration: Iteration) -> Result<u64> {
        self.first_manifest(|it| iteration < it.iterations.end).await
    }

    /// The newest archived state up to the commit `last`, with its record.
    pub async fn state_for(&self, last: Iteration) -> Result<Option<(State, CommitRecord)>> {
        for number in (0..=self.number_of(last).await?).rev() {
            let manifest = self.manifest(number).await?;
            if let Some(state) = manifest.states.iter().rfind(|it| it.iteration <= last) {
                return Ok(manifest.record(state.iteration).map(|it| (state.clone(), it.clone())));
            }
        }
        Ok(None)
    }

    /// The restore of commit `last` without the earlier history, from a state before `damaged`.
    pub async fn plan(
        &self,
        last: Iteration,
        damaged: Option<DamagedState>,
        kind: Restored,
    ) -> Result<Restore> {
        let (number, mut lineage) = (self.number_of(last).await?, self.lineage.clone());
        lineage.stretches = number + 1;
        let manifest = self.manifest(number).await?;
        let sequences_end = manifest.record(last).ok_or_else(|| not_archived(last))?.sequences.end;
        let found = match &damaged {
            None => self.state_for(last).await?,
            Some(it) if it.iteration <= lineage.pruned.before => None,
            Some(it) => self.state_for(it.iteration - 1).await?,
        };
        // The inputs that followed a tag from before the archive began are gone.
        let usable = found.filter(|(it, _)| it.iteration == last || it.iteration >= lineage.start);
        let Some((state, record)) = usable else {
            return Err(damaged.map_or_else(|| not_archived(last), |it| Error::Invalid(it.why)));
        };
        Ok(Restore {
            lineage,
            anchor: (state.iteration, record),
            statistics: state.statistic_bits.iter().copied().map(f64::from_bits).collect(),
            first_commit: state.iteration,
            last,
            index: None,
            stretches: 0..0,
            sequences_end,
            probes: Vec::new(),
            set_aside: manifest.set_aside.through(last),
            kind,
        })
    }

    /// The restore of the simulation itself, at the commit `at` or else at its newest. `None` if
    /// none of its states had reached the archive.
    pub async fn plan_original(
        mut self,
        at: Option<Iteration>,
        damaged: Option<DamagedState>,
    ) -> Result<Option<(Definition, Restore)>> {
        let Some(number) = self.lineage.stretches.checked_sub(1) else { return Ok(None) };
        // Who may read the simulation is taken from the newest manifest, whichever commit is wanted.
        let newest = match (self.manifest(number).await, at) {
            (Err(Error::Invalid(_)), Some(at)) => self.manifest(self.number_of(at).await?).await?,
            (newest, _) => newest?,
        };
        let Manifest { retention, readers, mut tags, .. } = newest;
        let definition = Definition { retention, readers, ..self.definition().await? };
        let index = self.newest_index().await?.map(|(_, index)| index);
        if let Some(at) = at {
            self.check_kept(at, &Pins { tags: tags.clone(), keep_every: definition.keep_every })?;
            self.cut_after(at).await?;
        }
        let head = self.manifest(self.lineage.stretches - 1).await?;
        if head.iterations.end <= self.lineage.start {
            return Ok(None);
        }
        let last = head.iterations.end - 1;
        let mut probes = self.probes(&head).await?;
        // No iteration after `last` has started now, and probes must begin in their order.
        let unchanged_probes = probes.partition_point(|it| it.1 <= last + 1);
        probes[unchanged_probes..].iter_mut().for_each(|it| it.1 = last + 1);
        tags.retain(|_, tagged| *tagged <= last);
        let watermark = Watermark {
            sequences_end: head.sequences.end,
            probes: unchanged_probes,
            indexed: if index.is_some() { indexable(self.lineage.stretches) } else { 0 },
            // The manifests that are left may have older tags and readers.
            has_changed: at.is_some(),
            ..Watermark::new(self.lineage.clone(), head.iterations.end)
        };
        let mut restore =
            self.plan(last, damaged, Restored::Original(watermark.into(), tags)).await?;
        (restore.sequences_end, restore.probes) = (head.sequences.end, probes);
        restore.set_aside = head.set_aside;
        // Later stretches may have batches for the commits that follow.
        restore.lineage.stretches = self.lineage.stretches;
        self.add_history(&mut restore, index).await?;
        Ok(Some((definition, restore)))
    }

    /// Abandons the commits after `last`, and the batches that arrived after all of its own.
    async fn cut_after(&mut self, last: Iteration) -> Result<()> {
        let number = self.number_of(last).await?;
        let manifest = self.manifest(number).await?;
        let sequences_end = manifest.record(last).ok_or_else(|| not_archived(last))?.sequences.end;
        self.lineage.cut(Cut { stretches: number + 1, commits_end: last + 1, sequences_end });
        Ok(())
    }

    /// Extends `restore` to all earlier commits and batch ids. Manifests give what `index` lacks.
    pub async fn add_history(
        &self,
        restore: &mut Restore,
        index: Option<HistoryIndex>,
    ) -> Result<()> {
        restore.first_commit = self.manifest(0).await?.iterations.start;
        restore.stretches = 0..restore.lineage.stretches;
        if let Some(mut index) = index {
            index.truncate(restore.anchor.0, restore.sequences_end);
            let has_more = |it: &Manifest| {
                index.commits_end < it.iterations.end || index.sequences_end < it.sequences.end
            };
            restore.stretches.start = self.first_manifest(has_more).await?;
            restore.index = Some(index);
        }
        Ok(())
    }

    /// The probes of `manifest`, each with its first iteration.
    async fn probes(&self, manifest: &Manifest) -> Result<Vec<(Probe, Iteration)>> {
        let mut probes = Vec::new();
        for file in &manifest.probes {
            let ProbeFile { probe, first_iteration } =
                self.store.get_json(&self.path(file)).await?;
            probes.push((probe, first_iteration));
        }
        Ok(probes)
    }
}
