//! Finds what the restore of a commit needs: an archived state, and the stretches that follow it.

use stratus_protocol::ledger::{
    CommitRecord, Cut, Definition, HistoryIndex, Probe, Promised, Restore, Restored, Settings,
    Watermark,
};
use stratus_protocol::{Error, Iteration};

use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::format::{Manifest, ProbeFile, State};
use crate::index::indexable;
use crate::{Fault, Result};

/// A state that an earlier attempt could not read, and why.
#[derive(Clone)]
pub(crate) struct DamagedState {
    pub iteration: Iteration,
    pub why: String,
}

pub(crate) fn not_archived(iteration: Iteration) -> Fault {
    Error::NotFound(format!("iteration {iteration} is not in the archive")).into()
}

impl Folder {
    /// An error if a commit has been pruned.
    pub fn check_kept(&self, iteration: Iteration, promised: &Promised) -> Result<()> {
        let is_kept = iteration >= self.lineage.pruned.before
            || promised.next_pinned(iteration) == Some(iteration);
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

    /// The inputs that followed a tag from before the archive began are gone.
    fn can_recompute(&self, commit: Iteration, from: &State) -> bool {
        commit <= from.iteration.max(from.inputs_through) || from.iteration >= self.lineage.start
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
        let usable = found.filter(|(state, _)| self.can_recompute(last, state));
        let Some((state, record)) = usable else {
            return Err(
                damaged.map_or_else(|| not_archived(last), |it| Error::Invalid(it.why).into())
            );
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
            set_aside: manifest.set_aside_at(last).below(sequences_end),
            kind,
            origin: None,
            stop: None,
            script_marks: Default::default(),
            trust: Default::default(),
        })
    }

    /// The restore of the simulation itself, at the commit `at` or else at its newest. `None` if
    /// none of its states had reached the archive.
    pub async fn plan_original(
        mut self,
        at: Option<Iteration>,
        listed: Option<Settings>,
        damaged: Option<DamagedState>,
    ) -> Result<Option<(Definition, Restore)>> {
        if self.lineage.stretches == 0 {
            return at.map_or(Ok(None), |at| Err(not_archived(at)));
        }
        // The newest settings hold, whichever commit is wanted.
        let newest = self.newest_sound_manifest().await?;
        let settings = listed.unwrap_or_else(|| newest.settings());
        let Settings { retention, readers, mut tags, doubt } = settings.clone();
        let definition = Definition { retention, readers, ..self.definition().await? };
        let index = self.newest_index().await?.map(|(_, index)| index);
        if let Some(at) = at {
            self.check_kept(at, &Promised::new(&settings, definition.keep_every, at))?;
            self.cut_after(at).await?;
        }
        let head = self.manifest(self.lineage.stretches - 1).await?;
        if head.iterations.end <= self.lineage.start {
            return Ok(None);
        }
        let last = head.iterations.end - 1;
        let mut probes = self.probes(&head).await?;
        // No iteration after `last` has started now.
        let unchanged_probes = probes.iter().take_while(|it| it.1 <= last + 1).count();
        probes.iter_mut().for_each(|it| it.1 = it.1.min(last + 1));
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
        (restore.origin, restore.trust) = (head.origin, (newest.work, doubt));
        restore.stop = head.stop.filter(|it| it.iteration <= last);
        // Later stretches may have batches for the commits that follow.
        restore.lineage.stretches = self.lineage.stretches;
        self.add_history(&mut restore, index).await?;
        Ok(Some((definition, restore)))
    }

    async fn newest_sound_manifest(&self) -> Result<Manifest> {
        for number in (1..self.lineage.stretches).rev() {
            if let Some(manifest) = unless_damaged(self.manifest(number).await)? {
                return Ok(manifest);
            }
        }
        self.manifest(0).await
    }

    /// Abandons the commits after `last`, and the batches that arrived after all of its own.
    async fn cut_after(&mut self, last: Iteration) -> Result<()> {
        let number = self.number_of(last).await?;
        let manifest = self.manifest(number).await?;
        let sequences_end = manifest.record(last).ok_or_else(|| not_archived(last))?.sequences.end;
        let (state, _) = self.state_for(last).await?.ok_or_else(|| not_archived(last))?;
        if !self.can_recompute(last, &state) {
            return Err(not_archived(last));
        }
        let cut = Cut { stretches: number + 1, commits_end: last + 1, sequences_end };
        self.lineage.cut(cut, state.iteration);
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
