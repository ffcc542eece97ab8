//! The ledger's part in archiving. The `archive` crate does the I/O.
//!
//! A simulation's history is archived in *stretches*. The ledger fixes what a stretch contains, so
//! two nodes that write the same object write the same contents. The nodes write its parts, one
//! node writes its manifest, and then the simulation's *watermark* advances. Nothing beyond the
//! watermark expires.

pub mod continuity;
pub mod deletions;
pub mod history_index;
pub mod lineage;
pub mod promised;
pub mod recovery;
pub mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    ANCHOR_INTERVAL, EpochId, Error, Format, Index, Iteration, Ledger, ParcelRef, SimId, Simulation,
};
use continuity::Continuity;
use deletions::Deletion;
use lineage::{Author, Lineage, Pruned};
use restore::RestoreStep;

/// The most commits, and the most batches, in a stretch. A restore logs a stretch in one command.
const MAX_STRETCH_COMMITS: u64 = 1000;
const MAX_STRETCH_BATCHES: u64 = 2000;
/// The most bytes of statistics and readings in a stretch.
const MAX_STRETCH_RECORD_BYTES: usize = 1 << 20;
/// Work is divided among the nodes in parts of this size, unless that gives too many parts.
const PART_BYTES: u64 = 16 << 20;
const MAX_PARTS: u64 = 1024;

/// Where and what the cluster archives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveConfig {
    /// An absolute path or an `s3://` URL. Credentials are never in the ledger.
    pub location: String,
    /// The state of every anchor that is a multiple of this is archived.
    pub state_every: Iteration,
    /// What the cluster does with the archive.
    pub mode: ArchiveMode,
    /// The number of the owner's record with which this cluster first took the archive.
    pub first_term: u64,
}

/// What a cluster does with its archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveMode {
    /// It writes to the archive, and nothing expires before it is there.
    Writing,
    /// Nothing expires, but nothing is written yet, because the catalog would lack simulations.
    Restoring,
    /// It only reads the archive, and commits expire as usual.
    ReadOnly,
    /// Another cluster or history has the archive. Nothing is written, and nothing more expires.
    Replaced,
}

/// The cluster's archive, and the progress of its *catalog*, which lists users and simulations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Archive {
    /// `None` if the cluster has no archive.
    pub config: Option<ArchiveConfig>,
    /// The last entry that changed what the catalog lists, while there was an archive.
    pub changed_at: Index,
    /// The catalog in the archive includes the entries up to this one.
    pub written_at: Index,
    /// Why writing failed, if nothing has been completed since.
    pub error: Option<String>,
    /// How often files have been released for pruning.
    pub prunings: u64,
    /// While the cluster is being restored, the mode that it will have.
    mode_after_restore: Option<ArchiveMode>,
    /// The restored simulations, by their public ids.
    pub(crate) restored_ids: BTreeMap<SimId, SimId>,
    /// The deletions that no catalog has recorded yet.
    #[serde(with = "crate::since_format_10")]
    pub deletions: Vec<Deletion>,
    /// The folders and branches of deleted simulations that are being pruned. They cannot be undeleted.
    #[serde(with = "crate::since_format_10")]
    pub released: BTreeSet<String>,
    /// The last entry that began to restore a simulation.
    #[serde(with = "crate::since_format_10")]
    undeleted_at: Index,
    /// Whether the archive was lost because a history that this ledger lacks has pruned it.
    #[serde(with = "crate::since_format_10")]
    pub is_outdated: bool,
    /// What shows that the ledger or the archive has gone back in time.
    #[serde(with = "crate::since_format_11")]
    pub continuity: Continuity,
}

/// How much of a simulation is in the archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watermark {
    /// Where the manifests are.
    pub lineage: Lineage,
    /// Earlier commits are archived.
    pub commits_end: Iteration,
    /// Batches with lower sequences are archived.
    pub sequences_end: u64,
    /// The number of probes that are archived.
    pub probes: usize,
    /// The number of stretches that the newest index covers, if this simulation has written one.
    pub indexed: u64,
    /// Whether the tags, probes or definition have changed since the last stretch began.
    pub has_changed: bool,
    /// Whether the watermark holds back expiry. In a read-only archive it does not.
    pub is_active: bool,
    /// The entry that last added to `lineage.authors`, or that undeleted the simulation.
    pub listed_at: Index,
    /// Whether a predecessor has yet to archive its part. This is then an old copy of its watermark.
    pub awaits_predecessor: bool,
    /// The stretch that is being written.
    pub pending: Option<Stretch>,
}

/// The epoch and the entry that fixed a stretch's contents. No other history has both.
pub type StretchId = (EpochId, Index);

/// A piece of a simulation's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// The entry that fixed its contents. It identifies the stretch even if the archive is changed.
    pub begun_at: Index,
    /// The iterations of its commits.
    pub commits: Range<Iteration>,
    /// The sequences of its batches.
    pub sequences: Range<u64>,
    /// The positions of its probes among the simulation's.
    pub probes: Range<usize>,
    states: BTreeSet<Iteration>,
    /// Its states and batches, divided among the nodes.
    pub parts: Parts,
    /// How many of the first parts have states and assignments. The others have batches.
    pub cell_parts: u32,
    /// Unlike `begun_at`, it stays when another author writes the stretch again.
    #[serde(with = "crate::since_format_10")]
    pub id: StretchId,
}

/// Work that is divided into numbered parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parts {
    /// How many there are.
    pub count: u32,
    /// Those that are not done.
    pub remaining: BTreeSet<u32>,
}

/// Progress that a node reports. Each is harmless when it is repeated or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ArchiveStep {
    /// The catalog has been written, as of this entry and in this term.
    CatalogWritten(Index, #[serde(with = "crate::since_format_11")] u64),
    /// Fixes the contents of the stretch with this number.
    Begin { sim: SimId, number: u64 },
    /// A part of the stretch has been written.
    PartWritten { sim: SimId, begun_at: Index, part: u32 },
    /// The stretch's manifest has been written.
    Finish { sim: SimId, begun_at: Index },
    /// The index of this many stretches has been written.
    Indexed { sim: SimId, stretches: u64 },
    /// Progress of a simulation that is being restored.
    Restore(SimId, Box<RestoreStep>),
    /// The archive at `location` has this owner, whom the reporting node did not know.
    OwnedBy { location: String, owner: EpochId },
    /// Writing has failed, for this reason.
    Failed(String),
    /// Files of this simulation are about to be pruned, or have been. Only format 9 has `None`.
    Prune(Option<(SimId, Pruned)>),
    /// These folders are about to be pruned. Their simulations were deleted as of that entry.
    ReleaseFolders { folders: Vec<String>, as_of: Index },
    /// Nothing is left of these folders.
    FoldersPruned(Vec<String>),
    /// The catalog at `location` is of an earlier epoch, and counts so many prunings.
    PrunedBefore { location: String, prunings: u64 },
    /// The archive is to describe this history, and not one that gave out the ids up to this one.
    TakeOver(SimId),
    /// Unsets the archive, and gives up the promised commits that only it has.
    Abandon,
    /// The archive at `location` has a history of this cluster that the ledger lacked at `as_of`.
    Behind { location: String, as_of: Index },
    /// The archive has not answered since the epoch that began at this entry.
    Unanswered(Index),
    /// The archive lacks this, which was written. It is not current until a catalog is written again.
    GoneBack(String),
    /// A file of a part that was written is missing, so all parts of the stretch are due again.
    PartLost { sim: SimId, begun_at: Index },
}

impl Parts {
    fn for_bytes(bytes: u64) -> Parts {
        Parts::new(part_count(bytes))
    }

    fn new(count: u32) -> Parts {
        Parts { count, remaining: (0..count).collect() }
    }

    /// Which of `items` items belong to `part`. They are consecutive, so they share chunks.
    pub fn share(&self, part: u32, items: usize) -> Range<usize> {
        share(part, self.count, items)
    }
}

fn part_count(bytes: u64) -> u32 {
    bytes.div_ceil(PART_BYTES).min(MAX_PARTS) as u32
}

/// Which of `items` consecutive items belong to `part`, of so many `parts`.
pub fn share(part: u32, parts: u32, items: usize) -> Range<usize> {
    let boundary = |part: u32| part as usize * items / parts as usize;
    boundary(part)..boundary(part + 1)
}

impl Archive {
    /// Whether the cluster has to write another catalog.
    pub fn is_catalog_due(&self) -> bool {
        self.writable().is_some() && self.written_at < self.changed_at
    }

    /// The configuration, if the cluster writes to an archive.
    pub fn writable(&self) -> Option<&ArchiveConfig> {
        self.config.as_ref().filter(|config| config.mode == ArchiveMode::Writing)
    }
}

impl Simulation {
    /// The newest commit that may become the oldest anchor. All that then expires is archived.
    pub(crate) fn last_archived(&self) -> Iteration {
        let active = self.watermark.as_ref().filter(|watermark| watermark.is_active);
        active.map_or(Iteration::MAX, |watermark| watermark.commits_end.saturating_sub(1))
    }

    /// Its watermark, if a catalog lists it.
    pub fn listed_watermark(&self) -> Option<&Watermark> {
        self.watermark.as_ref().filter(|it| self.restoring.is_none() && !it.awaits_predecessor)
    }

    /// Whether the simulation has anything that its archive lacks.
    pub fn has_unarchived(&self) -> bool {
        let is_active = self.watermark.as_ref().is_some_and(|it| it.is_active);
        self.has_more_to_archive() || is_active && self.has_movable()
    }

    /// The same, without the batches and probes that may yet move to another iteration.
    pub fn has_more_to_archive(&self) -> bool {
        let Some(watermark) = self.watermark.as_ref().filter(|it| it.is_active) else {
            return false;
        };
        let has_more = self.committed >= Some(watermark.commits_end)
            || self.fixed_sequences_end() > watermark.sequences_end
            || watermark.has_changed
            || watermark.awaits_predecessor
            || watermark.pending.is_some();
        has_more && self.committed.is_some() && self.restoring.is_none()
    }

    /// The commits whose states `stretch` includes, less any that has been untagged and is gone.
    pub fn states_of<'a>(&'a self, stretch: &'a Stretch) -> impl Iterator<Item = Iteration> + 'a {
        stretch.states.iter().copied().filter(|&k| !self.has_expired(k))
    }

    /// The kept parcels that have a batch with one of these sequences.
    pub fn parcels_with(&self, sequences: &Range<u64>) -> impl Iterator<Item = &ParcelRef> {
        let has_one =
            |it: &&ParcelRef| it.sequences.iter().flatten().any(|it| sequences.contains(it));
        self.parcel_refs().filter(has_one)
    }

    /// All tags, including those whose commits are only in the archive.
    pub fn all_tags(&self) -> BTreeMap<String, Iteration> {
        self.earlier_tags.iter().chain(&self.tags).map(|(tag, &k)| (tag.clone(), k)).collect()
    }

    /// Has the next stretch record a change to the tags, probes or definition.
    pub(crate) fn note_change(&mut self) {
        self.watermark.iter_mut().for_each(|watermark| watermark.has_changed = true);
    }

    fn next_stretch(
        &self,
        watermark: &Watermark,
        state_every: Iteration,
        id @ (_, begun_at): StretchId,
        format: Format,
    ) -> Stretch {
        let (first, start) = (watermark.commits_end, watermark.lineage.start);
        let last_sequence = self.exclusions.skip(watermark.sequences_end) + MAX_STRETCH_BATCHES;
        let sequences = watermark.sequences_end..last_sequence.min(self.fixed_sequences_end());
        let record_bytes =
            self.reading_bytes() + self.definition.model.statistic_words() * size_of::<i128>();
        let fitting = (MAX_STRETCH_RECORD_BYTES / record_bytes.max(1)).max(1) as u64;
        let end = (first + fitting.min(MAX_STRETCH_COMMITS)).min(self.committed.unwrap_or(0) + 1);
        // A commit is archived only with or after every batch that has taken part in it.
        let is_covered = |k: &Iteration| {
            let needed = self.history.get(k).map(|record| record.sequences.end);
            needed.unwrap_or(self.next_sequence) <= sequences.end
        };
        let commits = first..(first..end).find(|k| !is_covered(k)).unwrap_or(end);
        // A predecessor's last commit may be pinned in its successor.
        let handed_over = self.committed.filter(|_| self.succession.is_superseded);
        // A predecessor that a tag has kept may hold commits from before the start, to be tagged.
        let base = if format >= Format::V10 { start.min(self.oldest()) } else { start };
        let is_first = |k| k == base || k == start;
        let anchors = self.anchors.iter().filter(|&&k| is_first(k) || k % state_every == 0);
        let states =
            anchors.copied().chain(self.pinned().chain(handed_over).filter(|&k| k < start));
        let states = BTreeSet::from_iter(states.filter(|k| commits.contains(k)));
        let parcels = self.parcels_with(&sequences);
        let batch_bytes: u64 = parcels.map(|it| self.definition.parcel_bytes(it.rows)).sum();
        let assignments =
            self.acknowledged_assignments().filter(|((_, it), _)| sequences.contains(it)).count();
        let state_bytes = (states.len() + assignments) as u64 * self.definition.state_bytes();
        // A large parcel gets a part of its own, so that one of its holders can write it.
        let parcel_parts =
            part_count(4 * batch_bytes).min(self.parcels_with(&sequences).count() as u32);
        let (probes, cell_parts) = (watermark.probes..self.fixed_probes(), part_count(state_bytes));
        let parts = Parts::new(cell_parts + parcel_parts);
        Stretch { begun_at, commits, sequences, probes, states, parts, cell_parts, id }
    }
}

impl Ledger {
    /// Sets or removes the archive. One archive cannot be exchanged for another in one step.
    pub(crate) fn set_archive(&mut self, config: Option<ArchiveConfig>) -> Result<(), Error> {
        match &config {
            Some(config) => self.check_archive_change(config)?,
            None => self.check_archive_unused()?,
        }
        self.change_archive(config);
        Ok(())
    }

    fn change_archive(&mut self, config: Option<ArchiveConfig>) {
        // This abandons a restore, whose simulations no client has seen.
        if self.archive.mode_after_restore.take().is_some() {
            Vec::from_iter(self.simulations.keys().copied())
                .into_iter()
                .for_each(|it| self.delete(it));
        }
        self.adopt_archive(config);
    }

    fn adopt_archive(&mut self, config: Option<ArchiveConfig>) {
        (self.archive.config, self.archive.error) = (config, None);
        self.archive.is_outdated = false;
        self.note_configuration();
        if self.archive.config.is_none() {
            (self.archive.deletions, self.archive.released) = Default::default();
        }
        self.note_catalog_change();
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            self.update_watermark(id);
        }
    }

    /// An error if a simulation would lose a promised commit, its history or its restore.
    fn check_archive_unused(&self) -> Result<(), Error> {
        if self.archive.mode_after_restore.is_some() {
            return Ok(());
        }
        for sim in self.simulations.values() {
            let name = &sim.name;
            sim.check_not_loading()?;
            let mut tags = sim.earlier_tags.iter().filter(|_| !sim.succession.is_superseded);
            if let Some((tag, _)) = tags.find(|it| !self.is_pinned_by_predecessor(sim, *it.1)) {
                return Err(Error::Conflict(format!(
                    "the commit of the tag {tag:?} of {name:?} is only in the archive; fork or \
                     export it if it is wanted, and then untag it"
                )));
            }
            if let Some(k) =
                self.next_only_archived(sim, 0).filter(|_| self.format() >= Format::V10)
            {
                return Err(Error::Conflict(format!(
                    "commit {k} of {name:?} is kept by its retention or `keep_every`, and is only \
                     in the archive; fork or export such commits if they are wanted, and then give \
                     them up with `stratus archive unset --force`"
                )));
            }
        }
        self.check_segments_fetched()
    }

    fn abandon_archive(&mut self) -> Result<(), Error> {
        if self.archive.mode_after_restore.is_none() {
            self.simulations.values().try_for_each(Simulation::check_not_loading)?;
            self.check_segments_fetched()?;
        }
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            let sim = &self.simulations[&id];
            let mut tags = sim.earlier_tags.clone();
            tags.retain(|_, k| self.is_pinned_by_predecessor(sim, *k));
            self.simulation_mut(id)?.earlier_tags = tags;
        }
        self.change_archive(None);
        Ok(())
    }

    /// Stops writing to the archive at `location`. Returns whether the cluster wrote to it.
    fn lose_archive(&mut self, location: &str) -> bool {
        let config = self.archive.writable().filter(|it| it.location == location).cloned();
        let lost = config.map(|config| ArchiveConfig { mode: ArchiveMode::Replaced, ..config });
        lost.map(|config| self.adopt_archive(Some(config))).is_some()
    }

    /// An error unless the cluster can be given this configuration.
    pub fn check_archive_change(&self, config: &ArchiveConfig) -> Result<(), Error> {
        self.check_not_restoring()?;
        if config.state_every == 0 || !config.state_every.is_multiple_of(ANCHOR_INTERVAL) {
            let message = format!("`state_every` must be a multiple of {ANCHOR_INTERVAL}");
            return Err(Error::Invalid(message));
        }
        if let Some(old) = self.archive.config.as_ref().filter(|it| it.location != config.location)
        {
            let location = &old.location;
            return Err(Error::Conflict(format!(
                "the cluster has the archive {location}; first run `stratus archive unset`"
            )));
        }
        let is_format_10 = self.format() >= Format::V10;
        let has_gap = |sim: &&Simulation| {
            let watermark = sim.watermark.as_ref();
            let watermark = watermark.filter(|it| !(it.awaits_predecessor && is_format_10));
            watermark.is_some_and(|it| sim.oldest() >= it.commits_end.max(it.lineage.start + 1))
        };
        match self
            .simulations
            .values()
            .find(has_gap)
            .filter(|_| config.mode != ArchiveMode::ReadOnly)
        {
            Some(Simulation { name, .. }) => Err(Error::Conflict(format!(
                "commits of {name:?} have expired while the archive was read-only; run `stratus \
                 archive unset`, and choose an empty location"
            ))),
            None => Ok(()),
        }
    }

    /// Gives a simulation the watermark that the configuration calls for.
    pub(crate) fn update_watermark(&mut self, id: SimId) {
        let mode = self.archive.config.as_ref().map(|config| config.mode);
        let is_active = mode.is_some_and(|mode| mode != ArchiveMode::ReadOnly);
        let epoch = self.epochs.latest().unwrap_or_default();
        let oldest =
            (self.format() >= Format::V10).then(|| self.oldest_kept(&self.simulations[&id]));
        let sim = self.simulations.get_mut(&id).expect("the simulation exists");
        sim.watermark.take_if(|_| mode.is_none());
        let begins = is_active
            && sim.watermark.is_none()
            && sim.copy_of.is_none()
            && !sim.succession.is_superseded;
        if begins {
            let folder = format!("{:.100}-{:016x}-{}", sim.name, epoch.0, id.0);
            let (id, start) = (sim.public_id(), oldest.unwrap_or(sim.oldest()));
            let lineage = Lineage { id, birth: sim.birth, folder, start, ..Lineage::default() };
            sim.watermark = Some(Watermark::new(lineage, sim.first_commit));
        }
        sim.watermark.iter_mut().for_each(|watermark| watermark.is_active = is_active);
        if begins && oldest.is_some() {
            self.archive_predecessors_first(id);
        }
    }

    /// Whether a refusal for lack of space is to blame the archive, which holds back an anchor.
    pub(crate) fn is_waiting_for_archive(&self) -> bool {
        let is_waiting = |sim: &Simulation| {
            let past = sim.committed.unwrap_or(0).saturating_sub(sim.definition.retention);
            sim.anchors.range(..=past).next_back() > Some(&sim.oldest_due())
        };
        self.format() >= Format::V10 && self.simulations.values().any(is_waiting)
    }

    pub(crate) fn note_catalog_change(&mut self) {
        if self.archive.config.is_some() {
            self.archive.changed_at = self.index;
        }
    }

    pub(crate) fn apply_archive_step(&mut self, step: ArchiveStep) -> Result<(), Error> {
        match step {
            ArchiveStep::CatalogWritten(index, term) => {
                self.note_catalog(term, index);
                self.archive.written_at = self.archive.written_at.max(index);
                self.archive.deletions.retain(|it| it.at > index);
                self.archive.error = None;
            }
            ArchiveStep::Begin { sim, number } => self.begin_stretch(sim, number)?,
            ArchiveStep::PartWritten { sim, begun_at, part } => {
                let pending = self.watermark_at(sim, begun_at)?.and_then(|it| it.pending.as_mut());
                pending.map(|stretch| stretch.parts.remaining.remove(&part));
            }
            ArchiveStep::PartLost { sim, begun_at } => {
                let pending = self.watermark_at(sim, begun_at)?.and_then(|it| it.pending.as_mut());
                pending.into_iter().for_each(|it| it.parts = Parts::new(it.parts.count));
            }
            ArchiveStep::Finish { sim, begun_at } => {
                self.archive.error = None;
                self.note_manifest(sim);
                if self.format() >= Format::V10 && self.watermark_at(sim, begun_at)?.is_some() {
                    self.list_author(sim)?;
                }
                let (written_at, author) = (self.archive.written_at, self.author(sim));
                // A manifest that no catalog leads to could not be restored.
                let listed =
                    self.watermark_at(sim, begun_at)?.filter(|it| it.listed_at <= written_at);
                if listed.is_some_and(|it| it.advance() && it.lineage.must_be_counted(author)) {
                    self.note_catalog_change();
                }
                if let Some(watermark) = &self.simulation(sim)?.watermark {
                    self.hand_over_archive(self.with_public_id(watermark.lineage.id)?.id);
                }
            }
            ArchiveStep::Indexed { sim, stretches } => {
                if let Some(watermark) = &mut self.simulation_mut(sim)?.watermark {
                    watermark.indexed = stretches.min(watermark.lineage.stretches);
                }
            }
            ArchiveStep::Restore(sim, step) => self.apply_restore_step(sim, *step)?,
            ArchiveStep::OwnedBy { location, owner } => {
                if !self.epochs.includes(Some(owner)) {
                    self.lose_archive(&location);
                }
            }
            ArchiveStep::PrunedBefore { location, prunings } => {
                if prunings > self.archive.prunings && self.lose_archive(&location) {
                    self.archive.is_outdated = true;
                }
            }
            ArchiveStep::Failed(why) => self.archive.error = self.archive.writable().map(|_| why),
            ArchiveStep::Prune(progress) => self.release_files(progress)?,
            ArchiveStep::ReleaseFolders { folders, as_of } => {
                self.release_folders(folders, as_of)?
            }
            ArchiveStep::FoldersPruned(folders) => {
                self.archive.released.retain(|it| !folders.contains(it));
            }
            ArchiveStep::TakeOver(last) => {
                self.last_sim = self.last_sim.max(last);
                for id in Vec::from_iter(self.simulations.keys().copied()) {
                    self.simulation_mut(id)?.note_change();
                }
            }
            ArchiveStep::Abandon => self.abandon_archive()?,
            ArchiveStep::Behind { location, as_of } => self.fall_behind(&location, as_of),
            ArchiveStep::Unanswered(since) => self.end_comparison(since),
            ArchiveStep::GoneBack(why) => {
                self.archive.error = self.archive.writable().map(|_| why);
                self.note_catalog_change();
            }
        }
        Ok(())
    }

    /// The author of the stretches of `sim` that begin now.
    pub fn author(&self, sim: SimId) -> Author {
        Author { epoch: self.epochs.latest().unwrap_or_default(), sim }
    }

    /// A simulation's watermark, if its pending stretch began at this entry.
    fn watermark_at(
        &mut self,
        sim: SimId,
        begun_at: Index,
    ) -> Result<Option<&mut Watermark>, Error> {
        let watermark = self.simulation_mut(sim)?.watermark.as_mut();
        Ok(watermark.filter(|it| it.pending.as_ref().is_some_and(|it| it.begun_at == begun_at)))
    }

    fn begin_stretch(&mut self, id: SimId, number: u64) -> Result<(), Error> {
        let (sim, index) = (self.simulation(id)?, self.index);
        let is_due = |it: &&Watermark| {
            it.lineage.stretches == number
                && it.pending.is_none()
                && !it.awaits_predecessor
                && sim.has_more_to_archive()
        };
        let Some((watermark, config)) =
            sim.watermark.as_ref().filter(is_due).zip(self.archive.writable())
        else {
            return Ok(());
        };
        let stretch_id = (self.author(id).epoch, index);
        let stretch = sim.next_stretch(watermark, config.state_every, stretch_id, self.format());
        let watermark = self.simulation_mut(id)?.watermark.as_mut().expect("it was just found");
        (watermark.pending, watermark.has_changed) = (Some(stretch), false);
        self.list_author(id)
    }

    /// Gives the pending stretch to the present author, whose manifests a catalog will lead to. A
    /// manifest that an earlier epoch had begun is thus written again, and counts only then.
    fn list_author(&mut self, id: SimId) -> Result<(), Error> {
        let (author, index) = (self.author(id), self.index);
        let watermark = self.simulation_mut(id)?.watermark.as_mut().expect("a stretch is pending");
        if !watermark.lineage.is_continued_by(author) {
            watermark.lineage.authors.insert(watermark.lineage.stretches, author);
            watermark.listed_at = index;
            watermark.pending.iter_mut().for_each(|stretch| stretch.begun_at = index);
            self.note_catalog_change();
        }
        Ok(())
    }
}

impl Watermark {
    /// A watermark below which there is nothing but the commits before `commits_end`.
    pub fn new(lineage: Lineage, commits_end: Iteration) -> Watermark {
        Watermark {
            lineage,
            commits_end,
            sequences_end: 0,
            probes: 0,
            indexed: 0,
            has_changed: false,
            is_active: false,
            listed_at: Index::default(),
            awaits_predecessor: false,
            pending: None,
        }
    }

    /// The newest commit that a restore would bring back.
    pub fn newest_commit(&self) -> Option<Iteration> {
        self.commits_end.checked_sub(1).filter(|&k| k >= self.lineage.start)
    }

    /// Moves past the pending stretch, if all its parts are written. Returns whether it did.
    fn advance(&mut self) -> bool {
        let Some(stretch) = self.pending.take_if(|it| it.parts.remaining.is_empty()) else {
            return false;
        };
        self.lineage.stretches += 1;
        (self.commits_end, self.sequences_end) = (stretch.commits.end, stretch.sequences.end);
        self.probes = stretch.probes.end;
        true
    }
}
