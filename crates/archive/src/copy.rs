//! Copies states, assignments and batches from the cluster to their files in the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_grid::Region;
use stratus_protocol::ledger::{Ack, Definition, ParcelRef};
use stratus_protocol::{ArchiveRequest, Error, Iteration, Ledger, Request, SimId};

use crate::cells::Zarr;
use crate::folder::Folder;
use crate::format::{batch_file, both_paths};
use crate::node::{Node, offload};
use crate::table::{self, Unsorter};
use crate::{Fault, Result};

/// How many of the small batches of one parcel are written at once.
const FILES_AT_ONCE: usize = 16;
/// What a parcel takes beside its batches: a slice of it, or the columns of one group of rows.
const BUFFER_BYTES: usize = 5 << 20;

/// What a Zarr store is a copy of.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    State(Iteration),
    Assignment(Ack),
}

pub(crate) struct Copier<'a> {
    pub node: &'a Node,
    pub sim: SimId,
    pub definition: &'a Arc<Definition>,
    pub folder: &'a Folder,
}

impl Source {
    /// The commit whose coordinates its store has.
    pub fn commit(self) -> Iteration {
        match self {
            Source::State(iteration) => iteration,
            Source::Assignment(ack) => ack.first_iteration - 1,
        }
    }

    /// Whether the cluster still has these cells of `sim`.
    pub fn is_held(self, ledger: &Ledger, sim: SimId) -> std::result::Result<bool, Error> {
        let sim = ledger.simulation(sim)?;
        Ok(match self {
            Source::State(iteration) => ledger.check_kept(sim, iteration).is_ok(),
            Source::Assignment(ack) => {
                sim.assignments.contains_key(&(ack.first_iteration, ack.sequence))
            }
        })
    }

    /// How many copies it has, if the states up to `oldest` cannot be recomputed.
    pub fn copies(self, oldest: Iteration) -> usize {
        if matches!(self, Source::State(iteration) if iteration > oldest) { 1 } else { 2 }
    }

    /// The attributes that say what its store holds. `label` is a digest, or an assignment's id.
    pub fn about(self, name: &str, label: &str) -> serde_json::Value {
        match self {
            Source::State(k) => serde_json::json!({
                "stratus_simulation": name, "stratus_iteration": k, "stratus_digest": label,
            }),
            Source::Assignment(_) => {
                serde_json::json!({"stratus_simulation": name, "stratus_batch": label})
            }
        }
    }
}

impl Copier<'_> {
    pub async fn write_chunk(
        &self,
        source: Source,
        zarr: &Arc<Zarr>,
        region: Region,
    ) -> Result<()> {
        let (node, sim) = (self.node, self.sim);
        let bytes = region.volume() * zarr.cell_bytes();
        let _memory = node.admit_piece(self.definition.priority, bytes, bytes).await?;
        let records = match source {
            Source::Assignment(ack) => {
                let key = (ack.first_iteration, ack.sequence);
                node.bytes(Request::Archive(ArchiveRequest::ReadAssignment { sim, key, region }))
                    .await?
            }
            Source::State(iteration) => {
                // A read that may recompute also logs a lease, so try the other kind first.
                let read =
                    |if_stored| Request::Read { sim, iteration, region, field: None, if_stored };
                match node.bytes(read(true)).await {
                    Err(Fault::Other(Error::Conflict(_))) => node.bytes(read(false)).await?,
                    records => records?,
                }
            }
        };
        zarr.write_chunk(region, records, 0..source.copies(self.folder.lineage.start)).await
    }

    /// Writes those batches of a parcel for whose sequences `wanted` gives an id and an [`Ack`].
    pub async fn write_batches(
        &self,
        parcel: &ParcelRef,
        wanted: impl Fn(u64) -> Option<(String, Ack)>,
    ) -> Result<()> {
        let (node, definition) = (self.node, self.definition.clone());
        let batch =
            |(position, sequence): (u64, &Option<u64>)| Some((position, wanted((*sequence)?)?));
        let batches = BTreeMap::from_iter((0..).zip(&parcel.sequences).filter_map(batch));
        let acks = BTreeMap::from_iter(batches.iter().map(|(&position, it)| (position, it.1)));
        let schema = &self.definition.model.observation;
        let bytes = acks.values().map(|ack| table::packed_bytes(schema, ack)).sum();
        let parcel_bytes = parcel.rows as usize * definition.row_format().row_bytes();
        let buffer_bytes = (2 * parcel_bytes).min(BUFFER_BYTES);
        let _memory = node.admit_piece(definition.priority, bytes, buffer_bytes).await?;
        let (mut unsorter, mut start) = (Unsorter::new(schema, &acks), 0);
        loop {
            let request = ArchiveRequest::ReadParcel(parcel.parcel, start);
            let slice = node.bytes(Request::Archive(request)).await?;
            if slice.is_empty() {
                break;
            }
            start += slice.len() as u64;
            unsorter = offload(move || Ok(unsorter.with(&slice))).await?;
        }
        let files = offload(move || {
            let encode = |((id, ack), groups): (&(String, Ack), _)| {
                let file = table::encode(&definition.model.observation, id, ack, groups);
                let wrong = || Fault::passing(format!("the batch {id:?} was read wrongly"));
                Ok((batch_file(ack), file.ok_or_else(wrong)?))
            };
            batches.values().zip(unsorter.finish()).map(encode).collect()
        });
        self.put_all(files.await?).await
    }

    async fn put_all(&self, files: Vec<(String, Vec<u8>)>) -> Result<()> {
        let twice = |(file, contents): (String, Vec<u8>)| {
            let contents = Bytes::from(contents);
            both_paths(&self.folder.path(&file)).map(|path| (path, contents.clone()))
        };
        let put = |(path, contents): (String, Bytes)| async move {
            self.folder.store.put(&path, contents).await
        };
        let files = Vec::from_iter(files.into_iter().flat_map(twice));
        stream::iter(files).map(put).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }
}
