//! Deletes what only old commits and deleted simulations need. Nothing else ever deletes a file.
//!
//! The ledger and then the catalog record what is given up before any file of it is deleted. The
//! work is done in short steps, so any node can take the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use stratus_protocol::ledger::{ArchiveStep, Definition, Lineage, Promised, Pruned, Simulation};
use stratus_protocol::{Error, Iteration, Ledger, SimId};

use crate::abandoned::known;
use crate::catalog::{CATALOGS, catalog_file};
use crate::cells::Zarr;
use crate::copy::{Copier, Source};
use crate::folder::Folder;
use crate::format::{Batch, COPIES, Listing, Manifest, State, both_paths};
use crate::store::{SIMULATIONS, Store, copies};
use crate::{Archiver, Fault, Result, STEP_TIME};

/// The most folders that one entry of the log releases.
const FOLDERS_AT_ONCE: usize = 1000;

/// What pruning needs of a simulation, copied at one moment.
pub(crate) struct Subject {
    pub sim: SimId,
    pub definition: Arc<Definition>,
    lineage: Lineage,
    promised: Promised,
}

/// Decides which files of one simulation are still needed.
pub(crate) struct Pruner {
    pub folder: Folder,
    of: Subject,
    /// The archived state from which each of some commits is recomputed.
    sources: BTreeMap<Iteration, Iteration>,
}

/// The paths of Zarr stores and of Parquet files.
pub(crate) struct Unneeded {
    stores: Vec<String>,
    tables: Vec<String>,
}

/// What keeps the horizon of pruning from moving further.
enum Obstacle {
    Time,
    Damage(String),
}

impl Subject {
    pub fn of(ledger: &Ledger, sim: &Simulation) -> Option<Subject> {
        let watermark =
            sim.watermark.as_ref().filter(|it| it.lineage.stretches > 0 && !it.awaits_predecessor);
        Some(Subject {
            lineage: watermark
                .filter(|_| sim.restoring.is_none() && !sim.succession.is_superseded)?
                .lineage
                .clone(),
            sim: sim.id,
            definition: sim.definition.clone(),
            promised: ledger.promised(sim),
        })
    }

    /// A simulation that only the archive has, unless nothing of it was archived. No simulation of
    /// the cluster has its id.
    pub async fn of_deleted(store: Store, listing: Listing) -> Result<Option<Subject>> {
        let (folder, settings) = Folder::open(store, listing).await?;
        let Some(last) = folder.lineage.stretches.checked_sub(1) else { return Ok(None) };
        let (definition, newest) = (folder.definition().await?, folder.manifest(last).await?);
        let settings = settings.unwrap_or_else(|| newest.settings());
        let promised = Promised::new(
            &settings,
            definition.keep_every,
            newest.iterations.end.saturating_sub(1),
        );
        let (definition, lineage) = (definition.into(), folder.lineage);
        Ok(Some(Subject { sim: SimId(0), definition, lineage, promised }))
    }
}

impl Archiver {
    /// Takes a step in pruning what was archived or deleted over `age_s` ago, which is the time
    /// `before_s` by the client's clock. A step begins `from` a simulation and a stretch. Returns where the next begins, unless all is done.
    /// It adds to `problems` the damage that has kept it from pruning something.
    pub async fn prune(
        &self,
        (age_s, before_s): (f64, f64),
        mut from: (SimId, u64),
        problems: &mut Vec<String>,
    ) -> Result<Option<(SimId, u64)>> {
        if !self.node.look(|ledger| Ok(ledger.archive.writable().is_some())).await? {
            return Err(Error::Conflict("the cluster does not write to an archive".into()).into());
        }
        let store = self.store().await?;
        self.hold(&store).await?;
        let before_s = store.time_ago(age_s, before_s).await?;
        let shared = self.shared_folders(&store).await?;
        let end = Instant::now() + STEP_TIME;
        while Instant::now() < end {
            let shared = shared.clone();
            let next = self.node.look(move |ledger| {
                let all = ledger.simulations.range(from.0..);
                let mut subjects = all.filter_map(|(_, sim)| Subject::of(ledger, sim));
                Ok(subjects.find(|it| !shared.contains(&it.lineage.folder)))
            });
            let Some(of) = next.await? else {
                let is_done = self.prune_deleted(&store, before_s).await?;
                return Ok((!is_done).then_some(from));
            };
            let (sim, pruner) = (of.sim, Pruner::new(store.clone(), of));
            let stretch = if sim == from.0 { from.1 } else { 0 };
            let next = pruner.step(self, before_s, stretch, problems).await?;
            from = next.map_or((SimId(sim.0 + 1), 0), |stretch| (sim, stretch));
        }
        Ok(Some(from))
    }

    /// The folders that have several branches. One branch cannot tell which files another needs.
    async fn shared_folders(&self, store: &Store) -> Result<BTreeSet<String>> {
        self.update_catalog().await?;
        // In this order, a branch that is being deleted is found in one place or the other.
        let mut histories =
            BTreeSet::from_iter(self.node.look(|it| Ok(known(it))).await?.into_keys());
        histories.extend(store.deletion_records().await?.into_iter().map(|it| it.history));
        let (folders, mut seen) =
            (histories.iter().map(|it| Lineage::named(it).folder), BTreeSet::new());
        Ok(folders.filter(|it| !seen.insert(it.clone())).collect())
    }

    /// Has the ledger record a pruning, unless the store would refuse to carry it out.
    async fn release(&self, store: &Store, step: ArchiveStep) -> Result<()> {
        store.delete(vec![format!("{SIMULATIONS}/nothing")]).await?;
        self.log_pruning(step).await
    }

    async fn log_pruning(&self, step: ArchiveStep) -> Result<()> {
        match self.node.log(step).await {
            Err(Fault::Other(Error::NotFound(why))) => Err(Fault::passing(why)),
            outcome => outcome,
        }
    }

    /// Returns once any later owner would find all that the ledger has released.
    async fn publish_releases(&self, store: &Store) -> Result<()> {
        self.update_catalog().await?;
        self.hold(store).await?;
        let location = store.location().to_owned();
        let is_set =
            move |it: &Ledger| Ok(it.archive.writable().is_some_and(|it| it.location == location));
        let unset = || Fault::passing("the cluster no longer writes to this archive");
        self.node.look(is_set).await?.then_some(()).ok_or_else(unset)
    }

    /// Releases simulations that were deleted before `before_s`. Returns whether there were any.
    async fn release_deleted(&self, store: &Store, before_s: f64) -> Result<bool> {
        let look = self.node.look(|ledger| {
            let watermarks = ledger.simulations.values().filter_map(|sim| sim.watermark.as_ref());
            Ok((ledger.index, Vec::from_iter(watermarks.map(|it| it.lineage.clone()))))
        });
        let (as_of, mut kept) = look.await?;
        let mut due = Vec::new();
        for it in self.deleted().await? {
            if it.deleted_s < before_s { &mut due } else { &mut kept }.push(it.listing.lineage);
        }
        let kept =
            BTreeSet::from_iter(kept.into_iter().flat_map(|it| [it.branch_name(), it.folder]));
        let unused =
            |it: Lineage| [it.branch_name(), it.folder].into_iter().rfind(|it| !kept.contains(it));
        let folders = Vec::from_iter(due.into_iter().filter_map(unused).take(FOLDERS_AT_ONCE));
        if folders.is_empty() {
            return Ok(false);
        }
        self.release(store, ArchiveStep::ReleaseFolders { folders, as_of }).await.map(|()| true)
    }

    /// Deletes some files of these released folders, and the records of those that are then gone.
    /// A released branch has only its records.
    async fn delete_folders(&self, store: &Store, folders: Vec<String>) -> Result<()> {
        self.publish_releases(store).await?;
        let (records, end) = (store.deletion_records().await?, Instant::now() + STEP_TIME);
        let mut gone = Vec::new();
        while let Some(folder) = folders.get(gone.len()).filter(|_| Instant::now() < end) {
            if store.delete_some(&format!("{SIMULATIONS}/{folder}")).await? {
                let name = BTreeSet::from([folder.clone()]);
                let own = records.iter().filter(|it| Lineage::named(&it.history).is_among(&name));
                let files = own.flat_map(|it| copies(&it.file)).collect();
                store.delete(files).await?;
                gone.push(folder.clone());
            }
        }
        self.node.log(ArchiveStep::FoldersPruned(gone)).await
    }

    /// Deletes some files of deleted simulations, and then old catalogs. Returns whether it is done.
    async fn prune_deleted(&self, store: &Store, before_s: f64) -> Result<bool> {
        let released = self.node.look(|it| Ok(Vec::from_iter(it.archive.released.clone()))).await?;
        if !released.is_empty() {
            return self.delete_folders(store, released).await.map(|()| false);
        }
        if self.release_deleted(store, before_s).await? {
            return Ok(false);
        }
        store.delete_drafts(CATALOGS, before_s).await?;
        // A catalog after the marked one may have only one copy so far.
        let (marked, mut catalogs) = (store.check_marker().await?, store.catalogs(None).await?);
        catalogs.retain(|&name, written_s| Some(name) < marked && *written_s < before_s);
        let files = catalogs.into_keys().flat_map(|it| copies(&catalog_file(it))).collect();
        store.delete(files).await.map(|()| true)
    }
}

impl Pruner {
    pub fn new(store: Store, of: Subject) -> Pruner {
        Pruner {
            folder: Folder { store, lineage: of.lineage.clone() },
            of,
            sources: BTreeMap::new(),
        }
    }

    /// Prunes the stretches `from` this one on. Returns the next, unless all is done.
    async fn step(
        mut self,
        archiver: &Archiver,
        before_s: f64,
        from: u64,
        problems: &mut Vec<String>,
    ) -> Result<Option<u64>> {
        let (sim, old) = (self.of.sim, self.of.lineage.pruned);
        // A restore would go by the newest manifest, which may lack the latest changes.
        let newest = self.folder.manifest(self.folder.lineage.stretches - 1).await?;
        self.of.promised.add(&newest.settings(), newest.iterations.end.saturating_sub(1));
        let wanted = old.before.max(self.horizon(before_s).await?.unwrap_or(0));
        let end = Instant::now() + STEP_TIME;
        let (before, obstacle) = self.secure(archiver, wanted, end).await?;
        let (mut pruned, mut is_recorded) = (Pruned { before, ..old }, false);
        let mut next = None;
        for number in from.max(old.stretches)..self.folder.lineage.stretches {
            let mut manifest = self.folder.manifest(number).await?;
            if manifest.iterations.start > before {
                break;
            }
            // A later pruning has to return to a stretch whose batches end after this horizon.
            let lasts = manifest
                .batches
                .iter()
                .map(|it| self.of.definition.last_iteration(it.ack.cohort()));
            let is_past =
                lasts.filter(|&it| it < Iteration::MAX).fold(manifest.iterations.end, u64::max)
                    <= before;
            let Unneeded { stores, tables } = self.take_unneeded(&mut manifest, before).await?;
            if stores.len() + tables.len() > 0 && !std::mem::replace(&mut is_recorded, true) {
                archiver
                    .release(&self.folder.store, ArchiveStep::Prune(Some((sim, pruned))))
                    .await?;
                archiver.publish_releases(&self.folder.store).await?;
            }
            self.folder.store.delete(tables).await?;
            for store in stores {
                while !self.folder.store.delete_some(&store).await? {}
            }
            pruned.stretches += u64::from(is_past && pruned.stretches == number);
            if Instant::now() > end {
                next = Some(number + 1);
                break;
            }
        }
        match obstacle {
            Some(Obstacle::Time) => next = Some(0),
            Some(Obstacle::Damage(why)) => problems.push(format!(
                "{why}. A tag or `keep_every` needs that state, so the commits from {before} on \
                 are kept, to recompute it"
            )),
            None => {}
        }
        if next.is_none() {
            for kind in ["batches", COPIES] {
                self.folder.store.delete_drafts(&self.folder.path(kind), before_s).await?;
            }
            if archiver.node.look(|it| Ok(it.check_segments_fetched().is_ok())).await? {
                self.folder.prune_indexes(before_s).await?;
            }
        }
        if pruned != old {
            archiver.log_pruning(ArchiveStep::Prune(Some((sim, pruned)))).await?;
        }
        Ok(next)
    }

    /// Gives second copies to the pinned states that could not be recomputed with the horizon at
    /// `wanted`. Returns how far the horizon may move, and what has stopped it short.
    async fn secure(
        &mut self,
        archiver: &Archiver,
        wanted: Iteration,
        end: Instant,
    ) -> Result<(Iteration, Option<Obstacle>)> {
        let old = self.folder.lineage.pruned.before;
        let mut reached = old;
        let first = self.folder.first_manifest(|it| old < it.iterations.end).await?;
        for number in first..self.folder.lineage.stretches {
            let manifest = self.folder.manifest(number).await?;
            for state in manifest.states.iter().filter(|it| (old..=wanted).contains(&it.iteration))
            {
                if self.is_pinned(state.iteration).await? {
                    match self.copy_state(archiver, state, end).await {
                        Ok(true) => {}
                        Ok(false) => return Ok((reached, Some(Obstacle::Time))),
                        // No earlier state is left to keep for it.
                        Err(Fault::Damaged(_)) if state.iteration <= self.of.lineage.oldest() => {}
                        Err(Fault::Damaged(why)) => {
                            return Ok((reached, Some(Obstacle::Damage(why))));
                        }
                        Err(error) => return Err(error),
                    }
                }
                reached = state.iteration;
                if old < reached && reached < wanted && Instant::now() > end {
                    return Ok((reached, Some(Obstacle::Time)));
                }
            }
            if manifest.iterations.end > wanted {
                break;
            }
        }
        Ok((reached, None))
    }

    /// Returns whether the state has both its copies, or the time has run out first.
    async fn copy_state(&self, archiver: &Archiver, state: &State, end: Instant) -> Result<bool> {
        let (node, folder, sim) = (&archiver.node, &self.folder, self.of.sim);
        let (source, definition) = (Source::State(state.iteration), &self.of.definition);
        let zarr = Zarr::new(&folder.store, folder.path(&state.file), definition, None);
        for chunk in zarr.single_chunks().await? {
            let memory = node.reserve(chunk.volume() * zarr.cell_bytes()).await;
            let outcome = zarr.duplicate(chunk, 1).await;
            drop(memory);
            match outcome {
                Err(Fault::Damaged(why))
                    if node.look(move |it| source.is_held(it, sim)).await? =>
                {
                    tracing::warn!(why, "a damaged state is written again");
                    Copier { node, sim, definition, folder }
                        .write_chunk(source, &zarr, chunk)
                        .await?;
                    let _memory = node.reserve(chunk.volume() * zarr.cell_bytes()).await;
                    zarr.duplicate(chunk, 1).await?;
                }
                outcome => outcome?,
            }
            if Instant::now() > end {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a pinned commit is recomputed from the archived state of this iteration.
    pub async fn is_pinned(&mut self, state: Iteration) -> Result<bool> {
        let Some(commit) = self.of.promised.next_pinned(state) else { return Ok(false) };
        Ok(self.source(commit).await? == state)
    }

    /// The oldest state to keep. It is the one before that which the kept commits need, so that a
    /// damaged state can always be recomputed.
    async fn horizon(&self, before_s: f64) -> Result<Option<Iteration>> {
        let number = self.folder.first_manifest(|it| it.written_s >= before_s).await?;
        let Manifest { written_s, iterations, .. } = self.folder.manifest(number).await?;
        let first_kept = if written_s >= before_s { iterations.start } else { iterations.end };
        let needed = self.folder.state_for(first_kept.min(self.of.promised.from)).await?;
        let Some(earlier) = needed.and_then(|(it, _)| it.iteration.checked_sub(1)) else {
            return Ok(None);
        };
        Ok(self.folder.state_for(earlier).await?.map(|(it, _)| it.iteration))
    }

    /// The state from which a commit is recomputed.
    async fn source(&mut self, commit: Iteration) -> Result<Iteration> {
        if let Some(&source) = self.sources.get(&commit) {
            return Ok(source);
        }
        let source = self.folder.state_for(commit).await?.map_or(0, |(it, _)| it.iteration);
        Ok(*self.sources.entry(commit).or_insert(source))
    }

    /// The source of the first pinned commit from `iteration` on, or else of `horizon`. The retention
    /// only sets the horizon: one that has grown since brings nothing back.
    async fn next_source(&mut self, iteration: Iteration, horizon: Iteration) -> Result<Iteration> {
        self.source(self.of.promised.next_pinned(iteration).map_or(horizon, |it| it.min(horizon)))
            .await
    }

    /// Takes out of `manifest` the files that no pinned commit needs, nor one from `horizon` on.
    pub async fn take_unneeded(
        &mut self,
        manifest: &mut Manifest,
        horizon: Iteration,
    ) -> Result<Unneeded> {
        let (mut stores, mut tables) = (Vec::new(), Vec::new());
        for state in std::mem::take(&mut manifest.states) {
            let iteration = state.iteration;
            match iteration < horizon && iteration < self.next_source(iteration, horizon).await? {
                true => stores.extend(both_paths(&self.folder.path(&state.file))),
                false => manifest.states.push(state),
            }
        }
        for Batch { ack, file, .. } in &mut manifest.batches {
            // A commit that is restored goes on with the batches that were booked for later ones.
            let first = ack.first_iteration.min(manifest.iterations.start);
            let last = self.of.definition.last_iteration(ack.cohort());
            if last <= horizon && last <= self.next_source(first, horizon).await? {
                let files = if ack.is_assignment { &mut stores } else { &mut tables };
                files.extend(file.take().iter().flat_map(|it| both_paths(&self.folder.path(it))));
            }
        }
        Ok(Unneeded { stores, tables })
    }
}
