//! Binds a node's folder to one cluster, and rejects messages from any other cluster.
//!
//! Certificates are not enough: a second founding with the same cluster folder makes an empty
//! ledger, and a node that followed it would release all its records. So every message between
//! nodes begins with its sender's cluster id, and a message with another id is dropped.
//!
//! An empty folder adopts the first id that it receives, and flushes the id before it acts on the
//! message. The id is the name of an empty file, so there are no contents to tear or damage.
//!
//! A restore from a backup makes two histories under one cluster id. So the header also has the
//! sender's latest epoch, and two nodes communicate only if the epochs of one include the latest
//! epoch of the other. Only the node with the later epoch can check that. If that node is the
//! caller, its first request is refused, and it resends the request with the epoch that it checked.
//! It also checks that the other's [progress](crate::progress_file) is within its own history, so
//! voters that were copied back overwrite no newer folder. A cluster that is behind its archive lists
//! no earlier epochs, which protects a folder whose progress was lost.
//!
//! The header also has the sender's [`Frontier`], which so reaches every node of one history. A
//! refusal names the clusters that its sender has founded and [abandoned](crate::founding).
//!
//! A rescue gives its nodes a new cluster id, and their headers also name every id that the cluster
//! has had, which its nodes learn from each other. A node that receives its own id as a former one is
//! *superseded*. It records that in its folder, and then sends and accepts nothing, so voters that
//! were thought lost cannot continue the old cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratus_consensus::{Frontier, KnownFrontier};
use stratus_protocol::ledger::{EpochId, Progress};
use stratus_rpc::{Lane, Link, LinkError, Payload, Responder};

use crate::conflict::Conflict;
use crate::epoch_file::EpochFile;
use crate::progress_file;

const FILE_PREFIX: &str = "cluster-";
/// The id that marks a folder while it is being restored. No node opens such a folder.
pub(crate) const UNFINISHED: NonZeroU64 = NonZeroU64::MAX;
const FORMER_PREFIX: &str = "rescued-from-";
const ABANDONED_PREFIX: &str = "abandoned-";
const SUPERSEDED_PREFIX: &str = "superseded-";
/// How often a conflict is logged while it lasts, and for how long it is reported after it ends.
const CONFLICT_PERIOD: Duration = Duration::from_secs(30);

/// The header of every message between nodes.
#[derive(Serialize, Deserialize)]
struct Header {
    cluster: Option<NonZeroU64>,
    /// The ids that the sender's cluster had before its rescues.
    formers: BTreeSet<NonZeroU64>,
    /// The sender's latest epoch.
    epoch: Option<EpochId>,
    progress: Option<Progress>,
    /// In a request, an earlier epoch of the sender that the receiver last reported as its latest.
    ancestor: Option<EpochId>,
    /// In a response, whether the request was dropped.
    is_refusal: bool,
    /// In a refusal, whether the sender's history lacks the receiver's progress.
    lacks_progress: bool,
    /// In a refusal, the clusters that the sender has abandoned.
    abandoned: Vec<NonZeroU64>,
    frontier: Option<Frontier>,
}

/// The cluster id of a node's folder. Clones share it.
#[derive(Clone)]
pub(crate) struct ClusterIdentity(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    id: OnceLock<NonZeroU64>,
    formers: Mutex<BTreeSet<NonZeroU64>>,
    is_superseded: AtomicBool,
    epochs: Arc<EpochFile>,
    progress: Mutex<Option<Progress>>,
    /// Held while the id is being saved.
    saving: Mutex<()>,
    /// The last node that responded from another cluster or history, and when that was logged.
    conflict: Mutex<Option<(Conflict, SocketAddr, Instant)>>,
    /// The clusters that this folder has founded and abandoned.
    abandoned: Vec<NonZeroU64>,
    /// Whether a founder has said that it has abandoned this node's cluster.
    is_abandoned: AtomicBool,
    frontier: KnownFrontier,
    /// The frontiers that `members/` had when this node started.
    saved_frontiers: Vec<(NonZeroU64, Frontier)>,
}

impl ClusterIdentity {
    pub fn load(
        dir: &Path,
        epochs: Arc<EpochFile>,
        saved_frontiers: Vec<(NonZeroU64, Frontier)>,
    ) -> io::Result<Self> {
        let id = OnceLock::new();
        if cluster_ids(dir)?.into_iter().any(|found| found == UNFINISHED || id.set(found).is_err())
        {
            let why = format!(
                "{} holds an unfinished restore, or the files of two clusters",
                dir.display()
            );
            return Err(io::Error::other(why + ": give the node one folder's files, or none"));
        }
        let (saving, conflict, is_abandoned, frontier) = Default::default();
        let abandoned = ids_named(dir, ABANDONED_PREFIX)?;
        let formers = Mutex::new(BTreeSet::from_iter(ids_named(dir, FORMER_PREFIX)?));
        let superseded = ids_named(dir, SUPERSEDED_PREFIX)?;
        let is_superseded = id.get().is_some_and(|id| superseded.contains(id)).into();
        let progress = id.get().and_then(|&id| progress_file::load(dir, id)).into();
        let dir = dir.to_owned();
        let identity = Self(Arc::new(Shared {
            dir,
            id,
            formers,
            is_superseded,
            epochs,
            progress,
            saving,
            conflict,
            abandoned,
            is_abandoned,
            frontier,
            saved_frontiers,
        }));
        identity.id().inspect(|&id| identity.recall_frontier(id));
        Ok(identity)
    }

    fn recall_frontier(&self, id: NonZeroU64) {
        let saved = self.0.saved_frontiers.iter().find(|(cluster, _)| *cluster == id);
        self.0.frontier.raise(saved.map(|&(_, frontier)| frontier));
    }

    /// The frontier of this folder's cluster.
    pub fn frontier(&self) -> &KnownFrontier {
        &self.0.frontier
    }

    /// Records that this folder's cluster is abandoned, and [unbinds](Self::unbind) the folder.
    pub fn abandon(&self) -> io::Result<()> {
        self.id().map_or(Ok(()), |id| create_flushed(&self.0.dir, ABANDONED_PREFIX, id))?;
        self.unbind()
    }

    /// Removes the folder's epochs and its cluster id, for the next `load`.
    pub fn unbind(&self) -> io::Result<()> {
        self.0.epochs.replace(Default::default());
        self.0.epochs.flush()?;
        self.id().map_or(Ok(()), |id| fs::remove_file(id_file(&self.0.dir, id)))?;
        File::open(&self.0.dir)?.sync_all()
    }

    /// Whether the founder has abandoned this node's cluster. That is not believed once the node has
    /// seen a second epoch, which begins with the second voter.
    pub fn is_abandoned(&self) -> bool {
        self.0.is_abandoned.load(Relaxed) && self.0.epochs.count() < 2
    }

    pub fn id(&self) -> Option<NonZeroU64> {
        self.0.id.get().copied()
    }

    pub fn formers(&self) -> BTreeSet<NonZeroU64> {
        self.0.formers.lock().clone()
    }

    /// Adds former ids that another node of this cluster knows. A new one blocks for a flush.
    fn learn_formers(&self, formers: &BTreeSet<NonZeroU64>) {
        for &former in formers.iter().filter(|&&it| self.0.formers.lock().insert(it)) {
            if let Err(error) = create_flushed(&self.0.dir, FORMER_PREFIX, former) {
                tracing::error!(%error, "cannot save an id that the cluster had before a rescue");
            }
        }
    }

    pub fn latest_epoch(&self) -> Option<EpochId> {
        self.0.epochs.latest()
    }

    /// The last committed entry that this folder's node has applied.
    pub fn progress(&self) -> Option<Progress> {
        *self.0.progress.lock()
    }

    /// Notes an entry that this node has applied, unless the folder has got further.
    pub fn advance(&self, to: Progress) {
        let mut progress = self.0.progress.lock();
        if progress.is_none_or(|it| it.index < to.index) && self.latest_epoch() == Some(to.epoch) {
            *progress = Some(to);
        }
    }

    pub fn is_superseded(&self) -> bool {
        self.0.is_superseded.load(SeqCst)
    }

    /// Stops all messages for the rest of this process. Returns whether they were not yet stopped.
    pub fn isolate(&self) -> bool {
        !self.0.is_superseded.swap(true, SeqCst)
    }

    fn supersede(&self, id: NonZeroU64) {
        if self.isolate() {
            tracing::error!(
                "a rescue has replaced this node's cluster; see this node's /v1/health"
            );
            if let Err(error) = create_flushed(&self.0.dir, SUPERSEDED_PREFIX, id) {
                tracing::error!(%error, "cannot save that this node's cluster has been replaced");
            }
        }
    }

    /// Gives the folder the id of a rescued cluster, which the next `load` finds.
    pub fn replace_id(&self, new: NonZeroU64) -> io::Result<()> {
        let Some(old) = self.id() else { return self.bind(new) };
        let dir = &self.0.dir;
        create_flushed(dir, FORMER_PREFIX, old)?;
        fs::rename(file_named(dir, FILE_PREFIX, old), file_named(dir, FILE_PREFIX, new))
    }

    pub fn is_bound(&self) -> bool {
        self.0.id.get().is_some()
    }

    /// Saves `id` as the folder's cluster id, unless it has one. The first call blocks for a flush.
    pub fn bind(&self, id: NonZeroU64) -> io::Result<()> {
        let _saving = self.0.saving.lock();
        if !self.is_bound() {
            let path = id_file(&self.0.dir, id);
            let saved = create_flushed(&self.0.dir, FILE_PREFIX, id);
            // On failure remove the file, because a later attempt may be for another id.
            saved.inspect_err(|_| drop(fs::remove_file(&path)))?;
            self.recall_frontier(id);
            self.0.id.get_or_init(|| id);
        }
        Ok(())
    }

    /// Puts this node's header before a response.
    pub fn wrap(&self, parts: impl IntoIterator<Item = Bytes>) -> Payload {
        with_header(&self.header(), parts)
    }

    fn header(&self) -> Header {
        let (cluster, epoch) = (self.0.id.get().copied(), self.0.epochs.latest());
        // A frontier that is sent with no id could be taken for that of another cluster.
        let (formers, frontier) = (self.formers(), cluster.and(self.0.frontier.get()));
        let (ancestor, is_refusal, lacks_progress, abandoned) = Default::default();
        let progress = self.progress();
        Header {
            cluster,
            formers,
            epoch,
            progress,
            ancestor,
            is_refusal,
            lacks_progress,
            abandoned,
            frontier,
        }
    }

    /// The header and the rest of a message, unless it comes from another cluster.
    fn unwrap(&self, message: &Bytes) -> Result<(Header, Bytes), LinkError> {
        let (header, rest) =
            postcard::take_from_bytes::<Header>(message).map_err(|_| LinkError::Gone)?;
        let is_replaced = |id: &_| header.cluster != Some(*id) && header.formers.contains(id);
        if let Some(id) = self.id().filter(is_replaced) {
            self.supersede(id);
        }
        if self.is_superseded() {
            return Err(LinkError::Unanswered);
        }
        if let Some(id) = header.cluster {
            if !self.is_bound() {
                self.bind(id).map_err(|error| {
                    tracing::error!(%error, "cannot save the cluster's id, and so cannot join");
                    LinkError::Unanswered
                })?;
            }
            if let Some(own) = self.id().filter(|&own| own != id) {
                self.0.is_abandoned.fetch_or(header.abandoned.contains(&own), Relaxed);
                return Err(LinkError::Gone);
            }
            self.learn_formers(&header.formers);
        }
        Ok((header, message.slice_ref(rest)))
    }

    /// Whether this node's history has all that the sender's folder has.
    fn includes(&self, sender: &Header) -> bool {
        self.0.epochs.includes(sender.epoch) && !self.0.epochs.lacks(sender.progress)
    }

    fn shares_history(&self, sender: &Header) -> bool {
        self.includes(sender) || sender.ancestor == self.0.epochs.latest()
    }

    /// Returns the request if it is from this cluster and history. Otherwise sends a refusal.
    pub fn accept(&self, request: Bytes, responder: Responder) -> Option<(Bytes, Responder)> {
        let lacks_progress = match self.unwrap(&request) {
            Ok((header, rest)) if self.shares_history(&header) => {
                self.0.frontier.raise(header.frontier);
                return Some((rest, responder));
            }
            Ok((header, _)) => self.0.epochs.lacks(header.progress),
            Err(LinkError::Gone) => false,
            Err(_) => return None,
        };
        let abandoned = self.0.abandoned.clone();
        let refusal = Header { is_refusal: true, lacks_progress, abandoned, ..self.header() };
        responder.answer(with_header(&refusal, []));
        None
    }

    /// Calls another node. A response from another cluster or history becomes [`LinkError::Gone`].
    pub fn call<Parts: IntoIterator<Item = Bytes>>(
        &self,
        link: &Link,
        to: SocketAddr,
        lane: Lane,
        parts: Parts,
    ) -> impl Future<Output = Result<Bytes, LinkError>> + Send + use<Parts> {
        let (cluster_identity, link, parts) = (self.clone(), link.clone(), Vec::from_iter(parts));
        let send = || link.call(to, lane, self.wrap(parts.iter().cloned()));
        let call = (!self.is_superseded()).then(send);
        async move {
            let Some(mut call) = call else { return std::future::pending().await };
            let mut ancestor = None;
            loop {
                ancestor = match cluster_identity.unwrap(&call.await?) {
                    Ok((header, response)) if !header.is_refusal => {
                        cluster_identity.0.frontier.raise(header.frontier);
                        return Ok(response);
                    }
                    Ok((refusal, _))
                        if refusal.epoch != ancestor && cluster_identity.includes(&refusal) =>
                    {
                        refusal.epoch
                    }
                    refused @ (Ok(_) | Err(LinkError::Gone)) => {
                        cluster_identity.note_conflict(to, refused.ok().map(|it| it.0));
                        return Err(LinkError::Gone);
                    }
                    Err(error) => return Err(error),
                };
                let header = Header { ancestor, ..cluster_identity.header() };
                call = link.call(to, lane, with_header(&header, parts.iter().cloned()));
            }
        }
    }

    fn note_conflict(&self, with: SocketAddr, refusal: Option<Header>) {
        let kind = match refusal {
            Some(it) if it.lacks_progress => Conflict::Ahead,
            Some(it) if self.0.epochs.lacks(it.progress) => Conflict::Behind,
            _ => Conflict::OtherCluster,
        };
        let mut conflict = self.0.conflict.lock();
        if conflict.is_none_or(|(.., at)| at.elapsed() >= CONFLICT_PERIOD / 2) {
            *conflict = Some((kind, with, Instant::now()));
            tracing::error!("{}", kind.describe(with));
        }
    }

    /// A message for the operator, if a node of another cluster has responded recently.
    pub fn conflict(&self) -> Option<String> {
        let (kind, with, at) = (*self.0.conflict.lock())?;
        (at.elapsed() < CONFLICT_PERIOD).then(|| kind.describe(with))
    }
}

/// The clusters that a folder is bound to. A node opens no folder that has several.
pub fn cluster_ids(dir: &Path) -> io::Result<Vec<NonZeroU64>> {
    ids_named(dir, FILE_PREFIX)
}

pub(crate) fn id_file(dir: &Path, id: NonZeroU64) -> PathBuf {
    file_named(dir, FILE_PREFIX, id)
}

/// The ids in the names of the files that begin with `prefix`.
pub(crate) fn ids_named(dir: &Path, prefix: &str) -> io::Result<Vec<NonZeroU64>> {
    let mut ids = Vec::new();
    // Ignore errors: a new folder does not exist yet, and the store reports other problems.
    for entry in fs::read_dir(dir).into_iter().flatten() {
        let name = entry?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(prefix));
        ids.extend(digits.filter(|it| it.len() == 16).and_then(parse_id));
    }
    Ok(ids)
}

pub(crate) fn file_named(dir: &Path, prefix: &str, id: NonZeroU64) -> PathBuf {
    dir.join(format!("{prefix}{id:016x}"))
}

pub(crate) fn create_flushed(dir: &Path, prefix: &str, id: NonZeroU64) -> io::Result<()> {
    File::create(file_named(dir, prefix, id))?.sync_all()?;
    File::open(dir)?.sync_all()
}

fn parse_id(digits: &str) -> Option<NonZeroU64> {
    NonZeroU64::new(u64::from_str_radix(digits, 16).ok()?)
}

fn with_header(header: &Header, parts: impl IntoIterator<Item = Bytes>) -> Payload {
    let header = postcard::to_stdvec(header).expect("a header is plain data");
    std::iter::once(header.into()).chain(parts).collect()
}
