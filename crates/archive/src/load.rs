//! Does the work of a restore: loads the anchor and the inputs, logs the earlier history, and
//! compares the recomputed commits with the archived ones.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use stratus_grid::Digest;
use stratus_protocol::ledger::{
    Ack, Contents, Definition, Fields, Parts, Records, Restore, RestoreStep, Restored,
};
use stratus_protocol::{ArchiveRequest, Error, Request, SimId};

use crate::cells::{READER_BYTES, Zarr, ZarrReader};
use crate::fault::either_copy;
use crate::folder::Folder;
use crate::format::{Batch, Commit, both_paths, state_file};
use crate::node::Node;
use crate::{Archiver, Fault, Result, table};

/// How many manifests are fetched ahead of the one that is being logged.
const MANIFESTS_AT_ONCE: usize = 32;
/// Manifests are logged together until their records are about this large.
const COMMAND_BYTES: usize = 256 << 10;
/// The size of the pieces of a restored assignment.
const PIECE_BYTES: usize = 16 << 20;

/// A restore that this node is working on.
pub(crate) struct Loader<'a> {
    node: &'a Node,
    sim: SimId,
    definition: Arc<Definition>,
    folder: Folder,
    restore: Restore,
    parts: Parts,
}

impl<'a> Loader<'a> {
    /// `None` if the restore has finished.
    pub async fn new(archiver: &'a Archiver, sim: SimId) -> Result<Option<Self>> {
        let node = &archiver.node;
        let look = node.look_at(sim, |sim| (sim.definition.clone(), sim.restoring.clone()));
        let (definition, Some(restoring)) = look.await? else { return Ok(None) };
        let (restore, parts) = (restoring.restore, restoring.parts);
        let folder = Folder { store: archiver.store().await?, lineage: restore.lineage.clone() };
        Ok(Some(Loader { node, sim, definition, folder, restore, parts }))
    }

    fn state_path(&self) -> String {
        let (iteration, record) = &self.restore.anchor;
        self.folder.path(&state_file(*iteration, record.summary.digest))
    }

    /// Whether the simulation is to have this batch. A copy of a commit has no later batches.
    fn takes(&self, ack: &Ack) -> bool {
        matches!(self.restore.kind, Restored::Original(..))
            || ack.first_iteration <= self.restore.last
    }

    /// The items of `all` that belong to `part`.
    fn share<T>(&self, part: u32, all: Vec<T>) -> impl Iterator<Item = T> + use<T> {
        let share = self.parts.share(part, all.len());
        all.into_iter().take(share.end).skip(share.start)
    }

    pub async fn load_part(&self, part: u32) -> Result<()> {
        match self.load_pieces(part).await {
            // A state in cold storage is refused. Recomputing it gives nothing up.
            Err(Fault::Damaged(why) | Fault::Refused(why)) => return self.fail_on_state(why).await,
            outcome => outcome?,
        }
        let (anchor, record) = &self.restore.anchor;
        let first =
            self.folder.first_manifest(|it| record.sequences.start < it.sequences.end).await?;
        for number in first..self.folder.lineage.stretches {
            for Batch { id, ack, file, fields } in self.folder.manifest(number).await?.batches {
                // Only a fork needs more of a batch that was set aside than the steps do.
                let ack = if file.is_some() { ack } else { self.restore.set_aside.apply(ack) };
                if !self.takes(&ack)
                    || self.restore.set_aside.0.get(&ack.sequence).is_some_and(|it| it <= anchor)
                    || ack.lifetime == Some(0)
                    || self.definition.last_iteration(ack.cohort()) <= *anchor
                {
                    continue;
                }
                let expired = || Error::Expired(format!("the batch {id:?} is not in the archive"));
                let path = self.folder.path(&file.ok_or_else(expired)?);
                match fields {
                    Some(fields) => self.load_assignment(part, ack, fields, path).await?,
                    None if ack.sequence % u64::from(self.parts.count) == u64::from(part) => {
                        self.load_batch(ack, path).await?;
                    }
                    None => {}
                }
            }
        }
        self.node.log_restore(self.sim, RestoreStep::PartLoaded(part)).await
    }

    async fn fail_on_state(&self, why: String) -> Result<()> {
        self.node.log_restore(self.sim, RestoreStep::FailOnState(why)).await
    }

    async fn load_pieces(&self, part: u32) -> Result<()> {
        let (sim, definition) = (self.sim, &self.definition);
        let pieces =
            self.node.look(move |ledger| Ok(ledger.pieces(ledger.simulation(sim)?))).await?;
        let mut reader =
            ZarrReader::new(Zarr::new(&self.folder.store, self.state_path(), definition, None));
        for (piece, (region, is_stored)) in
            self.share(part, pieces.into_iter().enumerate().collect())
        {
            if !is_stored {
                let bytes = region.volume() * definition.cell_bytes();
                let _memory = self.admit_with_reader(bytes).await?;
                self.node
                    .ask(Request::Load { sim, piece, cells: reader.read(region).await? })
                    .await?;
            }
        }
        Ok(())
    }

    async fn admit_with_reader(&self, bytes: usize) -> Result<stratus_protocol::Reservation> {
        let cache_bytes = self.definition.state_bytes().min(READER_BYTES as u64);
        self.node.admit(self.definition.priority, bytes, cache_bytes).await
    }

    async fn load_assignment(
        &self,
        part: u32,
        ack: Ack,
        fields: Fields,
        path: String,
    ) -> Result<()> {
        let (grid, cell_bytes) = (self.definition.grid, fields.bytes());
        let mut reader =
            ZarrReader::new(Zarr::new(&self.folder.store, path, &self.definition, Some(&fields)));
        for block in self.share(part, grid.tiles((PIECE_BYTES / cell_bytes).max(1))) {
            let (contents, region) =
                (Contents::Piece(ack, fields.clone(), block), grid.region(block));
            if !self.has(contents.clone()).await? {
                let _memory = self.admit_with_reader(region.volume() * cell_bytes).await?;
                self.store(contents, reader.read(region).await?).await?;
            }
        }
        Ok(())
    }

    async fn load_batch(&self, ack: Ack, path: String) -> Result<()> {
        if self.has(Contents::Rows(ack)).await? {
            return Ok(());
        }
        let bytes = table::packed_bytes(&self.definition.model.observation, &ack);
        let _memory = self.node.admit(self.definition.priority, bytes, 0).await?;
        let (store, paths) = (&self.folder.store, both_paths(&path));
        let read =
            |copy: usize| table::read(store, paths[copy].clone(), self.definition.clone(), ack);
        let packed = either_copy(read).await?;
        self.store(Contents::Rows(ack), packed.into()).await
    }

    async fn has(&self, contents: Contents) -> Result<bool> {
        self.node.look_at(self.sim, move |sim| sim.has_restored(&contents)).await
    }

    async fn store(&self, contents: Contents, bytes: bytes::Bytes) -> Result<()> {
        let request = ArchiveRequest::StoreParcel(self.sim, contents, bytes);
        self.node.ask(Request::Archive(request)).await.map(drop)
    }

    /// Logs the records of commits and batches that the ledger still lacks.
    pub async fn log_history(&self) -> Result<()> {
        let fetch = |number| async move { (number, self.folder.manifest(number).await) };
        let mut manifests =
            stream::iter(self.restore.stretches.clone()).map(fetch).buffered(MANIFESTS_AT_ONCE);
        let (mut records, mut bytes) = (Records::default(), 0);
        let mut first = self.restore.stretches.start;
        while let Some((number, manifest)) = manifests.next().await {
            let manifest = manifest?;
            for commit in manifest.commits {
                let invalid =
                    || self.folder.store.damaged(&self.folder.manifest_path(number), "is invalid");
                let readings = match self.restore.kind {
                    Restored::Original(..) => commit.readings().ok_or_else(invalid)?,
                    Restored::CopyOf(_) => Default::default(),
                };
                bytes += size_of_val(&commit.record)
                    + size_of_val(&*commit.record.summary.statistics)
                    + readings.len();
                records.commits.push((commit.iteration, commit.record, readings));
            }
            for batch in manifest.batches.into_iter().filter(|batch| self.takes(&batch.ack)) {
                bytes += batch.id.len() + size_of::<Ack>();
                records.batches.push((batch.id, batch.ack));
            }
            if bytes >= COMMAND_BYTES || number + 1 == self.restore.stretches.end {
                let step = RestoreStep::AddRecords(first..number + 1, std::mem::take(&mut records));
                self.node.log_restore(self.sim, step).await?;
                (first, bytes) = (number + 1, 0);
            }
        }
        Ok(())
    }

    /// Starts to run, if the loaded state has the archived digest.
    pub async fn run(&self) -> Result<()> {
        let loaded = self.node.look_at(self.sim, |sim| {
            sim.committed.is_none().then(|| sim.declared.values().copied().sum::<Digest>())
        });
        if loaded.await?.is_some_and(|digest| digest != self.restore.anchor.1.summary.digest) {
            let damage = self.folder.store.damaged(&self.state_path(), "has another digest");
            return self.fail_on_state(damage.to_string()).await;
        }
        self.node.log_restore(self.sim, RestoreStep::Run).await
    }

    /// Finishes the restore, if every recomputed commit equals the archived one.
    pub async fn verify(&self) -> Result<()> {
        let (anchor, last) = (self.restore.anchor.0, self.restore.last);
        let first = self.folder.first_manifest(|it| anchor < it.iterations.end).await?;
        for number in first..self.folder.lineage.stretches {
            let mut archived = self.folder.manifest(number).await?.commits;
            archived.retain(|commit| (anchor..=last).contains(&commit.iteration));
            let Some(start) = archived.first().map(|commit| commit.iteration) else { continue };
            let computed =
                self.node.commits(self.sim, start..start + archived.len() as u64).await?;
            for (position, Commit { iteration, record, .. }) in archived.iter().enumerate() {
                if computed.get(position).is_none_or(|(_, it)| it.summary != record.summary) {
                    let why = format!(
                        "has another digest for iteration {iteration} than its inputs give"
                    );
                    return Err(self.folder.store.damaged(&self.folder.manifest_path(number), why));
                }
            }
        }
        self.node.log_restore(self.sim, RestoreStep::Finish).await
    }
}
