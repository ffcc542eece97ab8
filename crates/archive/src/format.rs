//! The archive's JSON documents, and the names of its files.
//!
//! The name of a state, a batch or a probe includes a hash of its values. So two histories that
//! diverge after a restore can share a folder.
//!
//! ```text
//! stratus-archive.json                       the format's number
//! owners/TERM.json                           the epoch that may write; the highest term counts
//! owners/question-NUMBER.json                a restore asks whether that cluster is running
//! catalogs/TERM-INDEX.json                   users and simulations; the last name in order counts
//! deleted/NAME-EPOCH-ID@TERM-INDEX.json      a simulation that has left the catalog
//! simulations/NAME-EPOCH-ID/
//!     definition.json                        the grid, the compiled model, the owner
//!     history/EPOCH-ID/NUMBER.json           a manifest: a stretch of commits, with their batches
//!     states/ITERATION-DIGEST.zarr/
//!     batches/SEQUENCE-FINGERPRINT.parquet   positions are in cells, and a dropped row is null
//!     assignments/SEQUENCE-FINGERPRINT.zarr/
//!     copies/KIND-NAME.copy                  a second copy of what cannot be recomputed
//!     probes/HASH.json
//!     indexes/EPOCH-ID-NUMBER.json           the segments that have the history up to that manifest
//!     segments/EPOCH-FILE/PAGE               sorted batch ids, commit records or readings
//! ```
//!
//! A manifest is written after the files that it names, and a file counts only from then on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::Digest;
use stratus_protocol::ledger::{
    Ack, ArchivedWork, CommitRecord, Doubt, Fields, Limits, Lineage, Origin, Probe, SetAside,
    Settings, Stop, StretchId, Token, Verdict,
};
use stratus_protocol::{Error, Iteration, SimId};
use twox_hash::XxHash3_64;

use crate::Result;
use crate::store::{MARKER_FILE, Store, encode_json};

/// Raise this if an earlier release would misread a document, a chunk or a table.
const FORMAT: u32 = 5;
/// Its documents only lack fields that have defaults, and a chunk names its own compression. So
/// the files of formats 3 and 4 are read as they are.
const OLDEST_FORMAT: u32 = 3;

/// Marks a location as an archive.
#[derive(Serialize, Deserialize)]
struct Marker {
    format: u32,
    /// This catalog has been written. It shows if only older catalogs are left.
    catalog: Option<CatalogName>,
}

/// A catalog's term, and the index of the log that it describes.
pub(crate) type CatalogName = [u64; 2];

/// The users and the simulations of a cluster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub state_every: Iteration,
    /// The highest id that the cluster had given to a simulation.
    pub last_sim: SimId,
    /// How often the cluster had released files for pruning.
    pub prunings: u64,
    /// The folders that are being pruned.
    #[serde(default)]
    pub released: BTreeSet<String>,
    pub tokens: BTreeMap<String, Token>,
    /// The hashes of the tokens that have been revoked.
    #[serde(default)]
    pub revoked: BTreeSet<[u8; 32]>,
    /// Each time that a machine has been proved wrong.
    #[serde(default)]
    pub verdicts: Vec<Verdict>,
    pub limits: BTreeMap<String, Limits>,
    pub simulations: BTreeMap<String, Listing>,
}

/// A simulation in a catalog.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub lineage: Lineage,
    /// Whether the last author's later manifests count too.
    pub is_continued: bool,
    /// They replace those of the last manifest that `lineage` counts.
    pub settings: Option<Settings>,
}

/// A simulation that was deleted, that a restore left out, or that a ledger has lost.
#[derive(Serialize, Deserialize)]
pub struct Deleted {
    /// The name that it had.
    pub name: String,
    /// When it left the catalog, counted from 1970.
    pub deleted_s: f64,
    pub(crate) listing: Listing,
}

impl Deleted {
    /// The name of its folder, with its branch if it has one. No other simulation has that.
    pub fn folder(&self) -> String {
        self.listing.lineage.history()
    }
}

/// The time, counted from 1970.
pub(crate) fn now_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// A stretch of history. It is written after all the files that it names.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// When it was written, counted from 1970.
    pub written_s: f64,
    #[serde(default)]
    pub stretch: StretchId,
    pub iterations: Range<Iteration>,
    pub sequences: Range<u64>,
    pub retention: u64,
    pub readers: Vec<String>,
    pub tags: BTreeMap<String, Iteration>,
    pub set_aside: SetAside,
    /// The options that the simulation was forked with.
    pub origin: Option<Origin>,
    pub stop: Option<Stop>,
    /// What machines have computed alone, and the commits that are in doubt, of the whole history.
    #[serde(default)]
    pub work: ArchivedWork,
    pub doubt: Option<Doubt>,
    /// The files of all the probes so far.
    pub probes: Vec<String>,
    pub states: Vec<State>,
    pub commits: Vec<Commit>,
    pub batches: Vec<Batch>,
    /// Whether its inputs and first states were written with second copies. Format 3 has none.
    #[serde(default)]
    pub has_copies: bool,
}

/// A commit whose cells are archived.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub iteration: Iteration,
    pub file: String,
    /// The bits of the statistics that the next iteration reads, since JSON has no infinity.
    pub statistic_bits: Vec<u64>,
    /// The archive has the inputs that follow, up to this commit, even if it began later.
    #[serde(default)]
    pub inputs_through: Iteration,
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

impl Manifest {
    pub fn settings(&self) -> Settings {
        Settings {
            retention: self.retention,
            readers: self.readers.clone(),
            tags: self.tags.clone(),
            doubt: self.doubt.clone(),
        }
    }

    /// The record of a commit of this stretch.
    pub fn record(&self, iteration: Iteration) -> Option<&CommitRecord> {
        self.commits.iter().find(|it| it.iteration == iteration).map(|it| &it.record)
    }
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
pub(crate) const COPIES: &str = "copies";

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

/// The path of a state, a batch or an assignment, and that of its second copy. A reader that takes
/// a whole folder, or all files with one ending, must not find both.
pub(crate) fn both_paths(path: &str) -> [String; 2] {
    let (kind, name) = path.rsplit_once('/').unwrap_or_default();
    let (folder, kind) = kind.rsplit_once('/').unwrap_or_default();
    [path.into(), format!("{folder}/{COPIES}/{kind}-{name}.copy")]
}

impl Store {
    pub async fn mark(&self, catalog: Option<CatalogName>) -> Result<()> {
        self.put_json(MARKER_FILE, &Marker { format: FORMAT, catalog }).await
    }

    /// An error unless this is an archive that this version understands. Without the check, a node
    /// on which a shared folder is not mounted would write to its own disk. Returns a catalog that
    /// has been written.
    pub async fn check_marker(&self) -> Result<Option<CatalogName>> {
        let location = self.location();
        match self.find_json(MARKER_FILE).await? {
            Some(Marker { format: OLDEST_FORMAT..=FORMAT, catalog }) => Ok(catalog),
            Some(Marker { format, .. }) => Err(Error::Invalid(format!(
                "{location}/{MARKER_FILE} has format {format}, and this version reads up to {FORMAT}"
            )).into()),
            None => Err(self.unmarked()),
        }
    }
}
