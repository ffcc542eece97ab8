//! Reads an archive back, and checks each file against its checksum and its manifest.
//!
//! The work is done in short steps, so any node can take the next, and several can work at once.

use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use stratus_grid::{Digest, Region};
use stratus_protocol::ledger::{Ack, Definition};
use stratus_protocol::{Error, Iteration};

use crate::catalog::catalog_file;
use crate::cells::Zarr;
use crate::folder::Folder;
use crate::format::{DEFINITION_FILE, Manifest};
use crate::node::offload;
use crate::owner::owner_file;
use crate::prune::{Pruner, Subject};
use crate::store::{MARKER_FILE, Store, copies};
use crate::{Archiver, Result, STEP_TIME, index, table};

/// How far the verification of a simulation has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    stretch: u64,
    item: usize,
    /// The digest of the chunks so far of a state, unless one of them was damaged.
    digest: Option<Digest>,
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
    Document(String),
    Batch(String, Ack),
    BeginState,
    Chunk(Arc<Zarr>, Region),
    EndState(String, Digest),
}

impl Verified {
    /// Notes damage as a problem. Any other error ends the step.
    fn note<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        self.checked += 1;
        match outcome {
            Err(Error::Invalid(problem)) => {
                self.problems.push(problem);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    async fn check_document(&mut self, store: &Store, file: &str) -> Result<()> {
        for copy in copies(file) {
            self.note(store.get(&copy).await.and_then(|contents| store.check(&copy, &contents)))?;
        }
        Ok(())
    }
}

impl Archiver {
    /// Verifies the documents that lead a restore to the simulations.
    pub async fn verify_catalog(&self) -> Result<Verified> {
        let (store, mut verified) = (self.store().await?, Verified::default());
        let catalog = store.check_marker().await?;
        let files = catalog.into_iter().flat_map(|name| [catalog_file(name), owner_file(name[0])]);
        for file in Vec::from_iter(files.chain([MARKER_FILE.into()])) {
            verified.check_document(&store, &file).await?;
        }
        Ok(verified)
    }

    /// Takes a step in verifying what was archived of the simulation `name` since `since_s`.
    pub async fn verify(
        &self,
        name: String,
        since_s: f64,
        from: Option<Position>,
    ) -> Result<Verified> {
        let mut verified = Verified::default();
        let subject = self.node.look(move |ledger| Ok(ledger.named(&name).and_then(Subject::of)));
        let Some(subject) = subject.await? else { return Ok(verified) };
        let definition = subject.definition.clone();
        let mut pruner = Pruner::new(self.store().await?, subject);
        let folder = pruner.folder.clone();
        let mut at = match from {
            Some(position) => position,
            None => {
                let stretch = folder.first_manifest(|it| it.written_s >= since_s).await?;
                verified.check_document(&folder.store, &folder.path(DEFINITION_FILE)).await?;
                Position { stretch, ..Position::default() }
            }
        };
        let end = Instant::now() + STEP_TIME;
        while at.stretch < folder.lineage.stretches {
            let mut items = vec![Item::Document(folder.manifest_path(at.stretch))];
            if let Some(mut manifest) = verified.note(folder.manifest(at.stretch).await)? {
                pruner.take_unneeded(&mut manifest, folder.lineage.pruned.before).await?;
                items.extend(items_of(&folder, &definition, &manifest));
                // The newest manifest names all the probes, and only the newest index is needed.
                if at.stretch + 1 == folder.lineage.stretches {
                    items.extend(manifest.probes.iter().map(|it| Item::Document(folder.path(it))));
                    if let Some((file, index)) = folder.newest_index().await? {
                        let pages = index.tables.segments().flat_map(index::pages);
                        items.extend(pages.chain([file]).map(Item::Document));
                    }
                }
            }
            for item in items.into_iter().skip(at.item) {
                self.check(item, (&folder.store, &definition), &mut at.digest, &mut verified)
                    .await?;
                at.item += 1;
                if Instant::now() > end {
                    return Ok(Verified { next: Some(at), ..verified });
                }
            }
            at = Position { stretch: at.stretch + 1, ..Position::default() };
        }
        Ok(verified)
    }

    async fn check(
        &self,
        item: Item,
        (store, definition): (&Store, &Arc<Definition>),
        digest: &mut Option<Digest>,
        verified: &mut Verified,
    ) -> Result<()> {
        match item {
            Item::Document(file) => verified.check_document(store, &file).await?,
            Item::Batch(file, ack) => {
                let bytes = table::packed_bytes(&definition.model.observation, &ack);
                let _memory = self.node.reserve(bytes, 0).await;
                verified.note(table::read(store, file, definition.clone(), ack).await)?;
            }
            Item::BeginState => *digest = Some(Digest::default()),
            Item::Chunk(zarr, chunk) => {
                let _memory = self.node.reserve(chunk.volume() * zarr.cell_bytes(), 0).await;
                let (cells, grid) = (verified.note(zarr.read_chunk(chunk).await)?, definition.grid);
                let both = digest.zip(cells);
                *digest =
                    offload(move || Ok(both.map(|(sum, cells)| sum + Digest::of(&grid, &cells))))
                        .await?;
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

/// The files that a manifest names.
fn items_of(folder: &Folder, definition: &Arc<Definition>, manifest: &Manifest) -> Vec<Item> {
    let chunks = |file: &str, fields| {
        let zarr = Zarr::new(&folder.store, folder.path(file), definition, fields);
        zarr.chunks(definition.grid.whole())
            .into_iter()
            .map(move |it| Item::Chunk(zarr.clone(), it))
    };
    let digest = |iteration: Iteration| manifest.record(iteration).map(|it| it.summary.digest);
    let mut items = Vec::new();
    for state in &manifest.states {
        items.push(Item::BeginState);
        items.extend(chunks(&state.file, None));
        items.push(Item::EndState(
            folder.path(&state.file),
            digest(state.iteration).unwrap_or_default(),
        ));
    }
    for batch in &manifest.batches {
        match (&batch.file, &batch.fields) {
            (Some(file), None) => items.push(Item::Batch(folder.path(file), batch.ack)),
            (Some(file), fields) => items.extend(chunks(file, fields.as_ref())),
            (None, _) => {}
        }
    }
    items
}
