//! Reads an archive back, and checks each file against its checksum and its manifest. A
//! damaged file is written again if it has a sound copy, or if the cluster still holds its values.
//!
//! The work is done in short steps, so any node can take the next, and several can work at once.
//!
//! A writer can stop between the two copies of a document, and pruning deletes one before the other.
//! So a missing file is damage only if its writing is known to have finished, and it is still needed.

use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use stratus_grid::{Digest, Region};
use stratus_protocol::ledger::{Ack, ArchiveMode, Definition};
use stratus_protocol::{Iteration, Ledger, Request};

use crate::catalog::catalog_file;
use crate::cells::Zarr;
use crate::copy::{Copier, Source};
use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::format::{Batch, DEFINITION_FILE, Deleted, Manifest, both_paths};
use crate::node::offload;
use crate::owner::owner_file;
use crate::prune::{Pruner, Subject};
use crate::store::{MARKER_FILE, Store, copies};
use crate::{Archiver, Fault, Result, STEP_TIME, index, table};

/// How far the verification of a simulation has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    stretch: u64,
    item: usize,
    /// How many of the stretch's states and batches were needed. With others, `item` is another.
    needed: usize,
    /// The digest of the chunks so far of a state, unless one of them was damaged.
    digest: Option<Digest>,
}

/// What is to be verified.
pub enum History {
    /// The cluster's simulation of this name.
    Live(String),
    /// The deleted simulation with this [folder](crate::Deleted::folder).
    Deleted(String),
}

/// The result of one step.
#[derive(Default, Serialize)]
pub struct Verified {
    /// How many documents, chunks and batches were read.
    checked: u64,
    problems: Vec<String>,
    /// Where the next step begins, unless all is done.
    next: Option<Position>,
}

/// What is read at once.
enum Item {
    /// A document, and whether its writing is known to have finished.
    Document(String, bool),
    Batch {
        file: String,
        id: String,
        ack: Ack,
    },
    BeginState,
    Chunk(Source, Arc<Zarr>, Region),
    Metadata(Source, Arc<Zarr>, Value),
    EndState(String, Digest),
}

/// What the ledger knows of the files that were written last, and of those that may be gone.
#[derive(Clone, Copy)]
struct Knowledge {
    /// Whether the last files may be unfinished: they are another cluster's, which may be writing them
    /// or have been lost, or their simulation was deleted.
    may_be_unfinished: bool,
    /// The stretches that the last finished index covers.
    indexed: u64,
    prunings: u64,
}

impl Knowledge {
    fn of(ledger: &Ledger, name: &str) -> Option<(Subject, Knowledge)> {
        let sim = ledger.named(name)?;
        let knowledge = Knowledge {
            may_be_unfinished: ledger.archive.config.as_ref()?.mode == ArchiveMode::ReadOnly,
            indexed: sim.watermark.as_ref()?.indexed,
            prunings: ledger.archive.prunings,
        };
        Some((Subject::of(ledger, sim)?, knowledge))
    }

    /// The documents that are checked with the newest manifest. That names all the `probes`, and
    /// only the newest index is needed.
    async fn newest_items(self, folder: &Folder, probes: &[String]) -> Result<Vec<Item>> {
        let (stretches, last) = (folder.lineage.stretches, folder.lineage.stretches - 1);
        let [is_manifest_finished, is_count_finished] =
            if self.may_be_unfinished { folder.finished_files().await? } else { [true; 2] };
        let mut items = vec![
            Item::Document(folder.path(DEFINITION_FILE), true),
            Item::Document(folder.manifest_path(last), is_manifest_finished),
            Item::Document(folder.count_path(last), is_count_finished),
        ];
        items.extend(probes.iter().map(|it| Item::Document(folder.path(it), true)));
        if let Some((file, index)) = folder.newest_index().await? {
            let pages = index.tables.segments().flat_map(index::pages);
            items.extend(pages.map(|page| Item::Document(page, true)));
            let is_finished =
                !self.may_be_unfinished && self.indexed >= index::indexable(stretches);
            items.push(Item::Document(file, is_finished));
        }
        Ok(items)
    }
}

impl Verified {
    /// Notes damage or a refusal as a problem. Any other error ends the step.
    fn note<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        self.checked += 1;
        match outcome {
            Err(Fault::Damaged(problem) | Fault::Refused(problem)) => {
                self.problems.push(problem);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Adds to the last problem how writing its file again has gone.
    fn note_repair(&mut self, outcome: Result<()>) {
        self.note_repairs(1, outcome);
    }

    /// The same for the last `count` problems.
    fn note_repairs(&mut self, count: usize, outcome: Result<()>) {
        for problem in self.problems.iter_mut().rev().take(count) {
            match &outcome {
                Ok(()) => problem.push_str("; it has been written again"),
                Err(error) => problem.push_str(&format!("; writing it again failed: {error}")),
            }
        }
    }
}

impl Archiver {
    /// Takes a step in verifying the documents that lead a restore to the simulations.
    pub async fn verify_catalog(&self, from: Option<Position>) -> Result<Verified> {
        let (store, mut verified) = (self.store().await?, Verified::default());
        let (marked, newest) = (store.check_marker().await?, store.newest_catalog_name().await?);
        let catalog = newest.map(catalog_file);
        // Each file, and whether its writing is known to have finished.
        let mut files = vec![(MARKER_FILE.into(), true)];
        files.extend(marked.map(|[term, _]| (owner_file(term), true)));
        files.extend(catalog.clone().map(|file| (file, newest == marked)));
        files.extend(store.deletion_records().await?.into_iter().map(|it| (it.file, false)));
        let (mut at, end) = (from.unwrap_or_default(), Instant::now() + STEP_TIME);
        while let Some((file, is_finished)) = files.get(at.item).filter(|_| Instant::now() < end) {
            let earlier = verified.problems.len();
            self.check_document(&store, file, *is_finished, &mut verified).await?;
            // A catalog can be pruned as soon as a later one is marked.
            if verified.problems.len() > earlier
                && catalog.as_ref() == Some(file)
                && store.check_marker().await? > newest
            {
                verified.problems.truncate(earlier);
            }
            at.item += 1;
        }
        Ok(Verified { next: (at.item < files.len()).then_some(at), ..verified })
    }

    /// The name of a simulation and what is known of it, unless it is gone or has nothing archived.
    async fn find_history(&self, which: History) -> Result<Option<(String, (Subject, Knowledge))>> {
        let folder = match which {
            History::Deleted(folder) => folder,
            History::Live(name) => {
                let find =
                    move |it: &Ledger| Ok(Knowledge::of(it, &name).map(|found| (name, found)));
                return self.node.look(find).await;
            }
        };
        let prunings = self.node.look(|it| Ok(it.archive.prunings)).await?;
        let store = self.store().await?;
        let Some(Deleted { name, listing, .. }) = store.deletion_of(&folder).await? else {
            return Ok(None);
        };
        let known = Knowledge { may_be_unfinished: true, indexed: 0, prunings };
        Ok(Subject::of_deleted(store, listing).await?.map(|subject| (name, (subject, known))))
    }

    /// Takes a step in verifying what was archived of a simulation since `since_s`.
    pub async fn verify(
        &self,
        which: History,
        since_s: f64,
        from: Option<Position>,
    ) -> Result<Verified> {
        let mut verified = Verified::default();
        let found = match self.find_history(which).await {
            Ok(found) => found,
            failure => verified.note(failure)?.flatten(),
        };
        let Some((name, (subject, known))) = found else { return Ok(verified) };
        let (sim, definition) = (subject.sim, subject.definition.clone());
        let mut pruner = Pruner::new(self.store().await?, subject);
        let folder = pruner.folder.clone();
        let copier = Copier { node: &self.node, sim, definition: &definition, folder: &folder };
        // Unless it is pinned, the state at the horizon of pruning is itself only a reserve.
        let horizon = folder.lineage.pruned.before;
        let is_reserve =
            horizon > 0 && verified.note(pruner.is_pinned(horizon).await)? != Some(true);
        let oldest = folder.lineage.start.max(horizon - u64::from(is_reserve));
        let mut at = match from {
            Some(position) => position,
            None => {
                let stretch = folder.first_manifest(|it| it.written_s >= since_s).await?;
                Position { stretch, ..Position::default() }
            }
        };
        let (end, mut confirmed) = (Instant::now() + STEP_TIME, 0);
        while at.stretch < folder.lineage.stretches {
            let (mut items, mut probes, mut has_copies) = (Vec::new(), Vec::new(), false);
            if let Some(mut manifest) = verified.note(folder.manifest(at.stretch).await)? {
                has_copies = manifest.has_copies;
                pruner.take_unneeded(&mut manifest, folder.lineage.pruned.before).await?;
                items = items_of(&name, &folder, &definition, &manifest);
                probes = manifest.probes;
            }
            if at.needed != items.len() {
                at = Position { stretch: at.stretch, needed: items.len(), ..Position::default() };
            }
            match at.stretch + 1 == folder.lineage.stretches {
                true => items.extend(known.newest_items(&folder, &probes).await?),
                false => items.push(Item::Document(folder.manifest_path(at.stretch), true)),
            }
            for item in items.into_iter().skip(at.item) {
                let mut digest = at.digest;
                self.check(item, &copier, (has_copies, oldest), &mut digest, &mut verified).await?;
                if verified.problems.len() > confirmed && self.has_pruned_since(known).await? {
                    // The next step knows whether the file is still needed.
                    verified.problems.truncate(confirmed);
                    return Ok(Verified { next: Some(at), ..verified });
                }
                (at.item, at.digest, confirmed) = (at.item + 1, digest, verified.problems.len());
                if Instant::now() > end {
                    return Ok(Verified { next: Some(at), ..verified });
                }
            }
            at = Position { stretch: at.stretch + 1, ..Position::default() };
        }
        Ok(verified)
    }

    async fn has_pruned_since(&self, known: Knowledge) -> Result<bool> {
        self.node.ask(Request::Sync).await?;
        self.node.look(move |it| Ok(it.archive.prunings != known.prunings)).await
    }

    /// Notes the outcome of a check. Returns whether it is damage, in an archive that may be written.
    async fn is_to_be_mended(
        &self,
        store: &Store,
        outcome: Result<()>,
        verified: &mut Verified,
    ) -> Result<bool> {
        let is_damaged = matches!(outcome, Err(Fault::Damaged(_)));
        verified.note(outcome)?;
        Ok(is_damaged && self.may_write(store).await?)
    }

    async fn may_write(&self, store: &Store) -> Result<bool> {
        Ok(self.node.look(|ledger| Ok(ledger.archive.writable().is_some())).await?
            && self.hold(store).await.is_ok())
    }

    /// Notes the outcomes of reading the copies of a batch or a chunk. A damaged one is written
    /// `from_other`, or else `from_cluster`, which returns whether the cluster had the values. A
    /// second copy that `is_promised` by no manifest is added without a word.
    async fn mend_copies<F: Future<Output = Result<()>>>(
        &self,
        store: &Store,
        (outcomes, is_promised): (Vec<Result<()>>, bool),
        from_other: impl Fn(usize) -> F,
        from_cluster: impl Future<Output = Result<bool>>,
        verified: &mut Verified,
    ) -> Result<()> {
        let (is_one_sound, mut wanted) = (outcomes.iter().any(Result::is_ok), 0);
        for (copy, outcome) in outcomes.into_iter().enumerate() {
            if copy > 0 && !is_promised {
                let is_lacking = is_one_sound && matches!(outcome, Err(Fault::Damaged(_)));
                if is_lacking && self.may_write(store).await? {
                    verified.note(unless_damaged(from_other(copy).await))?;
                }
            } else if self.is_to_be_mended(store, outcome, verified).await? {
                match is_one_sound {
                    true => verified.note_repair(from_other(copy).await),
                    false => wanted += 1,
                }
            }
        }
        if wanted > 0
            && let outcome @ (Ok(true) | Err(_)) = from_cluster.await
        {
            verified.note_repairs(wanted, outcome.map(drop));
        }
        Ok(())
    }

    async fn check_document(
        &self,
        store: &Store,
        file: &str,
        is_finished: bool,
        verified: &mut Verified,
    ) -> Result<()> {
        for copy in copies(file) {
            let outcome = store.find(&copy).await.and_then(|found| match found {
                Some((contents, _)) => store.check(&copy, &contents),
                None if is_finished => Err(store.damaged(&copy, "is missing")),
                None => Ok(()),
            });
            if self.is_to_be_mended(store, outcome, verified).await? {
                verified.note_repair(store.rewrite(file).await);
            }
        }
        Ok(())
    }

    async fn check(
        &self,
        item: Item,
        copier @ &Copier { sim, definition, folder, .. }: &Copier<'_>,
        (has_copies, oldest): (bool, Iteration),
        digest: &mut Option<Digest>,
        verified: &mut Verified,
    ) -> Result<()> {
        let store = &folder.store;
        match item {
            Item::Document(file, is_finished) => {
                self.check_document(store, &file, is_finished, verified).await?
            }
            Item::Batch { file, id, ack } => {
                let bytes = table::packed_bytes(&definition.model.observation, &ack);
                let (paths, mut outcomes) = (&both_paths(&file), Vec::new());
                for path in paths.clone() {
                    let _memory = self.node.reserve(bytes).await;
                    outcomes
                        .push(table::read(store, path, definition.clone(), ack).await.map(drop));
                }
                let from_other = |to: usize| async move {
                    let _memory = self.node.reserve(bytes).await;
                    store.duplicate(&paths[1 - to], &paths[to]).await
                };
                let from_cluster = async {
                    let own = ack.sequence..ack.sequence + 1;
                    let find =
                        self.node.look_at(sim, move |it| it.parcels_with(&own).next().cloned());
                    let Some(parcel) = find.await? else { return Ok(false) };
                    let wanted = |sequence| (sequence == ack.sequence).then(|| (id.clone(), ack));
                    copier.write_batches(&parcel, wanted).await.map(|()| true)
                };
                self.mend_copies(store, (outcomes, has_copies), from_other, from_cluster, verified)
                    .await?;
            }
            Item::Metadata(source, zarr, about) => {
                let (describe, commit) = (self.describe_zarr, source.commit());
                let outcome = zarr.check_metadata(describe, commit).await;
                if self.is_to_be_mended(store, outcome, verified).await? {
                    verified.note_repair(zarr.write_metadata(describe, commit, about).await);
                }
            }
            Item::BeginState => *digest = Some(Digest::default()),
            Item::Chunk(source, zarr, chunk) => {
                let (zarr, grid, lineage) = (&zarr, definition.grid, &folder.lineage);
                let bytes = chunk.volume() * zarr.cell_bytes();
                let (mut outcomes, mut own) = (Vec::new(), None);
                for copy in 0..source.copies(oldest) {
                    let _memory = self.node.reserve(bytes).await;
                    let cells = zarr.read_copy(chunk, copy).await;
                    let outcome = offload(move || Ok(Digest::of(&grid, &cells?))).await;
                    own = own.or(outcome.clone().ok());
                    outcomes.push(outcome.map(drop));
                }
                *digest = digest.zip(own).map(|(sum, own)| sum + own);
                let from_other = |to| async move {
                    let _memory = self.node.reserve(bytes).await;
                    zarr.duplicate(chunk, to).await
                };
                let from_cluster = async {
                    match self.node.look(move |ledger| source.is_held(ledger, sim)).await? {
                        true => copier.write_chunk(source, zarr, chunk).await.map(|()| true),
                        false => Ok(false),
                    }
                };
                // The state at the horizon may have been pinned since the last pruning.
                let copied = lineage.start.max(lineage.pruned.before.saturating_sub(1));
                let read = (outcomes, has_copies && source.copies(copied) > 1);
                self.mend_copies(store, read, from_other, from_cluster, verified).await?;
            }
            Item::EndState(file, wanted) if digest.is_some_and(|it| it != wanted) => {
                verified.problems.push(store.damaged(&file, "has another digest").to_string());
                *digest = None;
            }
            Item::EndState(..) => *digest = None,
        }
        Ok(())
    }
}

/// The files that a manifest of the simulation `name` lists.
fn items_of(
    name: &str,
    folder: &Folder,
    definition: &Arc<Definition>,
    manifest: &Manifest,
) -> Vec<Item> {
    let zarr_items = |source: Source, label: &str, file: &str, fields| {
        let zarr = Zarr::new(&folder.store, folder.path(file), definition, fields);
        let metadata = Item::Metadata(source, zarr.clone(), source.about(name, label));
        let chunks = zarr.chunks(definition.grid.whole()).into_iter();
        chunks.map(move |it| Item::Chunk(source, zarr.clone(), it)).chain([metadata])
    };
    let digest = |iteration: Iteration| manifest.record(iteration).map(|it| it.summary.digest);
    let mut items = Vec::new();
    for state in &manifest.states {
        items.push(Item::BeginState);
        let (source, digest) =
            (Source::State(state.iteration), digest(state.iteration).unwrap_or_default());
        items.extend(zarr_items(source, &digest.to_string(), &state.file, None));
        items.push(Item::EndState(folder.path(&state.file), digest));
    }
    for Batch { id, ack, file, fields } in &manifest.batches {
        match (file, fields.as_ref()) {
            (Some(file), None) => {
                items.push(Item::Batch { file: folder.path(file), id: id.clone(), ack: *ack })
            }
            (Some(file), fields) => {
                items.extend(zarr_items(Source::Assignment(*ack), id, file, fields))
            }
            (None, _) => {}
        }
    }
    items
}
