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
//!
//! An epoch begins when the founder gets a second voter, and none begins while it is alone. So a
//! founder that has gone on alone, and then meets an epoch that it does not know, was started from
//! an old copy. Its log has forked, so it exchanges no more messages. A node with no later epoch
//! cannot show that, and would join it. So the two ignore each other if the cluster folder of either
//! says that the cluster [has formed](crate::formation).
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
use stratus_protocol::ledger::EpochId;
use stratus_rpc::{Lane, Link, LinkError, Payload, Responder};

use crate::epoch_file::EpochFile;

const FILE_PREFIX: &str = "cluster-";
/// The id that marks a folder while it is being restored. No node opens such a folder.
pub(crate) const UNFINISHED: NonZeroU64 = NonZeroU64::MAX;
const FORMER_PREFIX: &str = "rescued-from-";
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
    /// In a request, an earlier epoch of the sender that the receiver last reported as its latest.
    ancestor: Option<EpochId>,
    /// In a response, whether the request was dropped.
    is_refusal: bool,
    /// Whether the sender has restarted as the only voter, and leads.
    is_alone: bool,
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
    /// Held while the id is being saved.
    saving: Mutex<()>,
    /// The last node that responded with another cluster's id, and when that was logged.
    conflict: Mutex<Option<(SocketAddr, Instant)>>,
    has_gone_on_alone: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    is_old_founder: AtomicBool,
    /// The clusters that were known to have had a second voter when this node started.
    formed: Vec<NonZeroU64>,
    /// Whether this process has seen a second voter, so that no message need ask whether it is alone.
    has_seen_second_voter: AtomicBool,
}

impl ClusterIdentity {
    pub fn load(dir: &Path, epochs: Arc<EpochFile>, formed: Vec<NonZeroU64>) -> io::Result<Self> {
        let id = OnceLock::new();
        if cluster_ids(dir)?.into_iter().any(|found| found == UNFINISHED || id.set(found).is_err())
        {
            let why = format!(
                "{} holds an unfinished restore, or the files of two clusters",
                dir.display()
            );
            return Err(io::Error::other(why + ": give the node one folder's files, or none"));
        }
        let (saving, conflict, has_gone_on_alone, is_old_founder) = Default::default();
        let formers = Mutex::new(BTreeSet::from_iter(ids_named(dir, FORMER_PREFIX)?));
        let superseded = ids_named(dir, SUPERSEDED_PREFIX)?;
        let is_superseded = id.get().is_some_and(|id| superseded.contains(id)).into();
        let dir = dir.to_owned();
        Ok(Self(Arc::new(Shared {
            dir,
            id,
            formers,
            is_superseded,
            epochs,
            saving,
            conflict,
            has_gone_on_alone,
            is_old_founder,
            formed,
            has_seen_second_voter: false.into(),
        })))
    }

    pub fn watch_sole_voter(&self, has_gone_on_alone: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.has_gone_on_alone.get_or_init(|| Box::new(has_gone_on_alone));
    }

    pub fn note_second_voter(&self) {
        self.0.has_seen_second_voter.store(true, Relaxed);
    }

    fn has_gone_on_alone(&self) -> bool {
        !self.0.has_seen_second_voter.load(Relaxed)
            && self.0.has_gone_on_alone.get().is_some_and(|test| test())
    }

    /// Whether this node has gone on alone from an old copy of its disk.
    pub fn is_old_founder(&self) -> bool {
        self.0.is_old_founder.load(Relaxed)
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
        let (formers, is_alone) = (self.formers(), self.has_gone_on_alone());
        Header { cluster, formers, epoch, ancestor: None, is_refusal: false, is_alone }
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
            if self.0.id.get() != Some(&id) {
                return Err(LinkError::Gone);
            }
            self.learn_formers(&header.formers);
        }
        let is_later = !self.0.epochs.includes(header.epoch) && self.0.epochs.latest().is_some();
        if is_later && self.has_gone_on_alone() {
            self.0.is_old_founder.store(true, Relaxed);
        }
        if self.is_old_founder() || self.would_form_again(&header) {
            return Err(LinkError::Unanswered);
        }
        Ok((header, message.slice_ref(rest)))
    }

    /// Whether one of this node and the sender leads alone in a cluster that has had a second voter,
    /// and the other knows no epoch that would stop it.
    fn would_form_again(&self, sender: &Header) -> bool {
        let is_uninformed = || self.0.epochs.latest().is_none_or(|own| Some(own) == sender.epoch);
        self.id().is_some_and(|id| self.0.formed.contains(&id))
            && sender.is_alone != self.has_gone_on_alone()
            && (!sender.is_alone || is_uninformed())
    }

    fn shares_history(&self, sender: &Header) -> bool {
        self.0.epochs.includes(sender.epoch) || sender.ancestor == self.0.epochs.latest()
    }

    /// Returns the request if it is from this cluster and history. Otherwise sends a refusal.
    pub fn accept(&self, request: Bytes, responder: Responder) -> Option<(Bytes, Responder)> {
        match self.unwrap(&request) {
            Ok((header, rest)) if self.shares_history(&header) => return Some((rest, responder)),
            Ok(_) | Err(LinkError::Gone) => {
                responder.answer(with_header(&Header { is_refusal: true, ..self.header() }, []));
            }
            Err(_) => {}
        }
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
                    Ok((header, response)) if !header.is_refusal => return Ok(response),
                    Ok((Header { epoch, .. }, _))
                        if epoch != ancestor && cluster_identity.0.epochs.includes(epoch) =>
                    {
                        epoch
                    }
                    Ok(_) | Err(LinkError::Gone) => {
                        cluster_identity.note_conflict(to);
                        return Err(LinkError::Gone);
                    }
                    Err(error) => return Err(error),
                };
                let header = Header { ancestor, ..cluster_identity.header() };
                call = link.call(to, lane, with_header(&header, parts.iter().cloned()));
            }
        }
    }

    fn note_conflict(&self, with: SocketAddr) {
        let mut conflict = self.0.conflict.lock();
        if conflict.is_none_or(|(_, at)| at.elapsed() >= CONFLICT_PERIOD / 2) {
            *conflict = Some((with, Instant::now()));
            tracing::error!("{}", describe_conflict(with));
        }
    }

    /// A message for the operator, if a node of another cluster has responded recently.
    pub fn conflict(&self) -> Option<String> {
        let (with, at) = (*self.0.conflict.lock())?;
        (at.elapsed() < CONFLICT_PERIOD).then(|| describe_conflict(with))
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

fn describe_conflict(with: SocketAddr) -> String {
    format!(
        "the node at {with} belongs to another cluster, which has the same certificates, and is \
         ignored. If `stratus found` was run by mistake, stop the nodes of the new cluster, empty their \
         folders and start them with --join. If the cluster was restored from a backup, do the \
         same for the nodes whose folders were not restored"
    )
}
