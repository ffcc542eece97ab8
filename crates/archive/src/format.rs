//! The archive's JSON documents, and the names of its files.
//!
//! The name of a state, a batch or a probe includes a hash of its values. So two histories that
//! diverge after a restore can share a folder.
//!
//! ```text
//! stratus-archive.json                       the format's number
//! catalogs/RANK-EPOCH-INDEX.json             users and simulations; the last name in order counts
//! simulations/NAME-EPOCH-ID/
//!     definition.json                        the grid, the compiled model, the owner
//!     history/EPOCH/NUMBER.json              a manifest: a stretch of commits, with their batches
//!     states/ITERATION-DIGEST.zarr/
//!     batches/SEQUENCE-FINGERPRINT.parquet   positions are in cells, and a dropped row is null
//!     assignments/SEQUENCE-FINGERPRINT.zarr/
//!     probes/HASH.json
//! ```
//!
//! A manifest is written after the files that it names, and a file counts only from then on.

use std::collections::BTreeMap;
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::Digest;
use stratus_protocol::ledger::{Ack, CommitRecord, Fields, Limits, Lineage, Probe, Token};
use stratus_protocol::{Error, Iteration};
use twox_hash::XxHash3_64;

use crate::Result;
use crate::store::{Store, encode_json};

/// Raise this with any change to these documents, or to the layout of chunks or tables.
const FORMAT: u32 = 2;
const MARKER_FILE: &str = "stratus-archive.json";

/// Marks a location as an archive.
#[derive(Serialize, Deserialize)]
struct Marker {
    format: u32,
    /// A catalog of this rank has been written. It shows if only older catalogs are left.
    rank: u64,
}

/// The users and the simulations of a cluster.
#[derive(Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) state_every: Iteration,
    pub(crate) tokens: BTreeMap<String, Token>,
    pub(crate) limits: BTreeMap<String, Limits>,
    pub(crate) simulations: BTreeMap<String, Lineage>,
}

/// A stretch of history. It is written after all the files that it names.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub iterations: Range<Iteration>,
    pub sequences: Range<u64>,
    pub retention: u64,
    pub readers: Vec<String>,
    pub tags: BTreeMap<String, Iteration>,
    /// The files of all the probes so far.
    pub probes: Vec<String>,
    pub states: Vec<State>,
    pub commits: Vec<Commit>,
    pub batches: Vec<Batch>,
}

/// A commit whose cells are archived.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub iteration: Iteration,
    pub file: String,
    /// The bits of the statistics that the next iteration reads, since JSON has no infinity.
    pub statistic_bits: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Commit {
    pub iteration: Iteration,
    /// The digest and the statistics repeat the record, for other readers.
    pub digest: String,
    pub statistics: BTreeMap<String, Option<f64>>,
    pub record: CommitRecord,
    /// The readings of all probes, as little-endian float64 in base64.
    pub readings: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub id: String,
    pub ack: Ack,
    /// `None` if the batch had expired before the simulation was first archived.
    pub file: Option<String>,
    /// The assigned fields, if it is an assignment.
    pub fields: Option<Fields>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeFile {
    pub probe: Probe,
    pub first_iteration: Iteration,
}

/// The number of an epoch's manifests, as of some moment. It shows if the last ones are missing.
#[derive(Serialize, Deserialize)]
struct Count {
    stretches: u64,
}

impl Commit {
    pub fn readings(&self) -> Option<Bytes> {
        BASE64_STANDARD.decode(&self.readings).ok().map(Bytes::from)
    }
}

impl ProbeFile {
    /// The file's name and contents.
    pub fn encode(&self) -> (String, Vec<u8>) {
        let contents = encode_json(self);
        (format!("probes/{:016x}.json", XxHash3_64::oneshot(&contents)), contents)
    }
}

pub(crate) const DEFINITION_FILE: &str = "definition.json";

pub(crate) fn state_file(iteration: Iteration, digest: Digest) -> String {
    format!("states/{iteration:010}-{digest}.zarr")
}

pub(crate) fn batch_file(ack: &Ack) -> String {
    let Ack { sequence, fingerprint, .. } = ack;
    match ack.is_assignment {
        true => format!("assignments/{sequence:010}-{fingerprint:016x}.zarr"),
        false => format!("batches/{sequence:010}-{fingerprint:016x}.parquet"),
    }
}

impl Store {
    pub async fn mark(&self, rank: u64) -> Result<()> {
        self.put_json(MARKER_FILE, &Marker { format: FORMAT, rank }).await
    }

    /// An error unless this is an archive that this version understands. Without the check, a node
    /// on which a shared folder is not mounted would write to its own disk. Returns the rank.
    pub async fn check_marker(&self) -> Result<u64> {
        let location = self.location();
        let Some(contents) = self.get_if_present(MARKER_FILE).await? else {
            return Err(Error::Unavailable(format!(
                "{location}/{MARKER_FILE} is missing; is this an archive, and can every node see it?"
            )));
        };
        match self.decode_json(MARKER_FILE, &contents)? {
            Marker { format: FORMAT, rank } => Ok(rank),
            Marker { format, .. } => Err(Error::Invalid(format!(
                "{location}/{MARKER_FILE} has format {format}, and this version reads {FORMAT}"
            ))),
        }
    }
}

/// The folder of one simulation.
#[derive(Clone)]
pub(crate) struct Folder {
    pub store: Store,
    pub lineage: Lineage,
}

impl Folder {
    /// The path within the archive of a file of this folder.
    pub fn path(&self, file: &str) -> String {
        format!("simulations/{}/{file}", self.lineage.folder)
    }

    /// The folder with the manifest that has this number.
    fn history(&self, number: u64) -> String {
        let writer = self.lineage.writers.range(..=number).next_back();
        self.path(&format!("history/{:016x}", writer.map_or(0, |(_, epoch)| epoch.0)))
    }

    pub fn manifest_path(&self, number: u64) -> String {
        format!("{}/{number:010}.json", self.history(number))
    }

    pub async fn manifest(&self, number: u64) -> Result<Manifest> {
        self.store.get_json(&self.manifest_path(number)).await
    }

    /// Writes the manifest of the next stretch.
    pub async fn append(&self, manifest: &Manifest) -> Result<()> {
        let number = self.lineage.stretches;
        self.store.put_json(&self.manifest_path(number), manifest).await?;
        let count = Count { stretches: number + 1 };
        self.store.put_json(&format!("{}/count.json", self.history(number)), &count).await
    }

    /// How many manifests there must be. A catalog's number can be out of date.
    pub async fn count_stretches(&self) -> Result<u64> {
        let history = self.history(u64::MAX);
        let listed = self.store.list(&history).await?;
        let numbers = listed.iter().filter_map(|name| name.parse::<u64>().ok());
        let mut count =
            numbers.map(|it| it.saturating_add(1)).fold(self.lineage.stretches, u64::max);
        if listed.iter().any(|name| name == "count") {
            let Count { stretches } = self.store.get_json(&format!("{history}/count.json")).await?;
            count = count.max(stretches);
        }
        Ok(count)
    }
}
