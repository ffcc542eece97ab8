//! Deletes what only old commits and deleted simulations need. Nothing else ever deletes a file.
//!
//! The ledger and then the catalog record what is given up before any file of it is deleted. The
//! work is done in short steps, so any node can take the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use stratus_protocol::ledger::{ArchiveStep, Definition, Lineage, Pruned, Simulation};
use stratus_protocol::{Error, Iteration, SimId};

use crate::catalog::{catalog_file, deleted_file};
use crate::folder::Folder;
use crate::format::{Batch, DEFINITION_FILE, Manifest};
use crate::plan::Pins;
use crate::store::{Store, copies};
use crate::{Archiver, Result, STEP_TIME};

/// What pruning needs of a simulation, copied at one moment.
pub(crate) struct Subject {
    sim: SimId,
    pub definition: Arc<Definition>,
    lineage: Lineage,
    /// Commits from this one on may yet be tagged.
    oldest: Iteration,
    pins: Pins,
}

/// Decides which files of one simulation are still needed.
pub(crate) struct Pruner {
    pub folder: Folder,
    of: Subject,
    /// The archived state from which each pinned commit is recomputed.
    sources: BTreeMap<Iteration, Iteration>,
}

/// The paths of Zarr stores and of Parquet files.
pub(crate) struct Unneeded {
    stores: Vec<String>,
    tables: Vec<String>,
}

impl Subject {
    pub fn of(sim: &Simulation) -> Option<Subject> {
        let watermark =
            sim.watermark.as_ref().filter(|it| it.lineage.stretches > 0 && !it.awaits_predecessor);
        Some(Subject {
            lineage: watermark
                .filter(|_| sim.restoring.is_none() && !sim.succession.is_superseded)?
                .lineage
                .clone(),
            sim: sim.id,
            definition: sim.definition.clone(),
            oldest: sim.oldest(),
            pins: Pins { tags: sim.all_tags(), keep_every: sim.definition.keep_every },
        })
    }
}

impl Archiver {
    /// Takes a step in pruning what was archived or deleted before the time `before_s`. A step
    /// begins `from` a simulation and a stretch. Returns where the next begins, unless all is done.
    pub async fn prune(
        &self,
        before_s: f64,
        mut from: (SimId, u64),
    ) -> Result<Option<(SimId, u64)>> {
        if !self.node.look(|ledger| Ok(ledger.archive.writable().is_some())).await? {
            return Err(Error::Conflict("the cluster does not write to an archive".into()));
        }
        self.node.look(|ledger| ledger.check_segments_fetched()).await?;
        let (store, end) = (self.store().await?, Instant::now() + STEP_TIME);
        self.check_owner(&store).await?;
        while Instant::now() < end {
            let next = self.node.look(move |ledger| {
                Ok(ledger.simulations.range(from.0..).find_map(|(_, sim)| Subject::of(sim)))
            });
            let Some(of) = next.await? else {
                let is_done = self.prune_deleted(&store, before_s).await?;
                return Ok((!is_done).then_some(from));
            };
            let (sim, pruner) = (of.sim, Pruner::new(store.clone(), of));
            let next = pruner.step(self, before_s, if sim == from.0 { from.1 } else { 0 }).await?;
            from = next.map_or((SimId(sim.0 + 1), 0), |stretch| (sim, stretch));
        }
        Ok(Some(from))
    }

    /// Has the ledger and the catalog record a pruning.
    async fn record_pruning(&self, progress: Option<(SimId, Pruned)>) -> Result<()> {
        self.node.log(ArchiveStep::Prune(progress)).await?;
        self.write_catalog().await?;
        self.check_owner(&self.store().await?).await.map(drop)
    }

    /// Deletes some files of deleted simulations, and then old catalogs. Returns whether it is done.
    async fn prune_deleted(&self, store: &Store, before_s: f64) -> Result<bool> {
        let mut due = self.deleted().await?;
        let returning = self.node.look(|ledger| {
            let watermarks = ledger.simulations.values().filter_map(|sim| sim.watermark.as_ref());
            Ok(Vec::from_iter(watermarks.map(|it| it.lineage.folder.clone())))
        });
        let returning = returning.await?;
        due.retain(|it| it.deleted_s < before_s && returning.iter().all(|own| own != it.folder()));
        if !due.is_empty() {
            self.record_pruning(None).await?;
        }
        let end = Instant::now() + STEP_TIME;
        for deleted in due {
            let folder = Folder { store: store.clone(), lineage: deleted.listing.lineage };
            // This goes first, so that a simulation that is partly pruned cannot be undeleted.
            store.delete(copies(&folder.path(DEFINITION_FILE)).into()).await?;
            while !store.delete_some(&folder.path("")).await? {
                if Instant::now() > end {
                    return Ok(false);
                }
            }
            store.delete(copies(&deleted_file(&folder.lineage.folder)).into()).await?;
            if Instant::now() > end {
                return Ok(false);
            }
        }
        let mut catalogs = store.catalogs(None).await?;
        catalogs.pop_last();
        catalogs.retain(|_, written_s| *written_s < before_s);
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
    async fn step(mut self, archiver: &Archiver, before_s: f64, from: u64) -> Result<Option<u64>> {
        let (sim, old) = (self.of.sim, self.of.lineage.pruned);
        let before = old.before.max(self.horizon(before_s).await?.unwrap_or(0));
        let (mut pruned, mut is_recorded) = (Pruned { before, ..old }, false);
        let (mut next, end) = (None, Instant::now() + STEP_TIME);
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
                archiver.record_pruning(Some((sim, pruned))).await?;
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
        if next.is_none() {
            self.folder.prune_indexes(before_s).await?;
        }
        if pruned != old {
            archiver.node.log(ArchiveStep::Prune(Some((sim, pruned)))).await?;
        }
        Ok(next)
    }

    /// The oldest state to keep. It is the one before that which the kept commits need, so that a
    /// damaged state can always be recomputed.
    async fn horizon(&self, before_s: f64) -> Result<Option<Iteration>> {
        let number = self.folder.first_manifest(|it| it.written_s >= before_s).await?;
        let Manifest { written_s, iterations, .. } = self.folder.manifest(number).await?;
        let first_kept = if written_s >= before_s { iterations.start } else { iterations.end };
        let needed = self.folder.state_for(first_kept.min(self.of.oldest)).await?;
        let Some(earlier) = needed.and_then(|(it, _)| it.iteration.checked_sub(1)) else {
            return Ok(None);
        };
        Ok(self.folder.state_for(earlier).await?.map(|(it, _)| it.iteration))
    }

    /// The state from which the first pinned commit from `iteration` on is recomputed.
    async fn next_source(&mut self, iteration: Iteration) -> Result<Iteration> {
        let Some(pinned) = self.of.pins.next(iteration) else { return Ok(Iteration::MAX) };
        if let Some(&source) = self.sources.get(&pinned) {
            return Ok(source);
        }
        let source = self.folder.state_for(pinned).await?.map_or(0, |(it, _)| it.iteration);
        Ok(*self.sources.entry(pinned).or_insert(source))
    }

    /// Takes out of `manifest` the files that neither a pinned commit nor one from `horizon` on needs.
    pub async fn take_unneeded(
        &mut self,
        manifest: &mut Manifest,
        horizon: Iteration,
    ) -> Result<Unneeded> {
        let (mut stores, mut tables) = (Vec::new(), Vec::new());
        for state in std::mem::take(&mut manifest.states) {
            let iteration = state.iteration;
            match iteration < horizon && iteration < self.next_source(iteration).await? {
                true => stores.push(self.folder.path(&state.file)),
                false => manifest.states.push(state),
            }
        }
        for Batch { ack, file, .. } in &mut manifest.batches {
            // A commit that is restored goes on with the batches that were booked for later ones.
            let first = ack.first_iteration.min(manifest.iterations.start);
            let last = self.of.definition.last_iteration(ack.cohort());
            if last <= horizon && last <= self.next_source(first).await? {
                let files = if ack.is_assignment { &mut stores } else { &mut tables };
                files.extend(file.take().map(|file| self.folder.path(&file)));
            }
        }
        Ok(Unneeded { stores, tables })
    }
}
