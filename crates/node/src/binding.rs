//! Binds a node's folder to one founding of a cluster, and keeps other foundings away from it.
//!
//! Certificates do not tell two foundings apart: a second `--found` with the same cluster folder
//! makes an empty ledger, and a node that followed it would release all its records. So every
//! message between nodes begins with its sender's cluster id, and one with another id is dropped.
//!
//! An empty folder takes the first id that it hears, and flushes it before it acts on the message.
//! The id is the name of an empty file, so it has no contents that could be torn or damaged.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use stratus_rpc::{Lane, Link, LinkError, Payload, Responder};

const FILE_PREFIX: &str = "cluster-";
/// The id, or zero from a node that has none yet.
const HEADER_BYTES: usize = size_of::<u64>();
/// How often a conflict is logged while it lasts, and for how long it is reported after it ends.
const CONFLICT_PERIOD: Duration = Duration::from_secs(30);

/// The cluster id of a node's folder. Clones share it.
#[derive(Clone)]
pub(crate) struct Binding(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    header: OnceLock<Bytes>,
    /// Held while the id is being saved.
    saving: Mutex<()>,
    /// The last node that answered for another cluster, and when that was logged.
    conflict: Mutex<Option<(SocketAddr, Instant)>>,
}

impl Binding {
    pub fn load(dir: &Path) -> io::Result<Self> {
        let header = OnceLock::new();
        // A new folder does not exist yet, and the store reports any other trouble with it.
        for entry in fs::read_dir(dir).into_iter().flatten() {
            let name = entry?.file_name();
            let digits = name.to_str().and_then(|name| name.strip_prefix(FILE_PREFIX));
            let id = digits.filter(|it| it.len() == 16).and_then(parse_id);
            if id.is_some_and(|id| header.set(header_of(id)).is_err()) {
                let why = format!("{} holds the files of two clusters", dir.display());
                return Err(io::Error::other(why + ": give the node one folder's files, or none"));
            }
        }
        let (saving, conflict) = Default::default();
        Ok(Self(Arc::new(Shared { dir: dir.to_owned(), header, saving, conflict })))
    }

    pub fn is_bound(&self) -> bool {
        self.0.header.get().is_some()
    }

    /// Does nothing if the folder is bound already. It blocks for a flush, once in a folder's life.
    pub fn bind(&self, id: NonZeroU64) -> io::Result<()> {
        let _saving = self.0.saving.lock();
        if !self.is_bound() {
            let path = self.0.dir.join(format!("{FILE_PREFIX}{id:016x}"));
            let saved = File::create(&path).and_then(|file| file.sync_all());
            let saved = saved.and_then(|()| File::open(&self.0.dir)?.sync_all());
            // A later attempt may be for another id.
            saved.inspect_err(|_| drop(fs::remove_file(&path)))?;
            self.0.header.get_or_init(|| header_of(id));
        }
        Ok(())
    }

    /// Puts this node's id before a message.
    pub fn wrap(&self, parts: impl IntoIterator<Item = Bytes>) -> Payload {
        let header = self.0.header.get().cloned().unwrap_or(Bytes::from_static(&[0; HEADER_BYTES]));
        std::iter::once(header).chain(parts).collect()
    }

    /// The message after its header, unless it comes from another cluster.
    fn unwrap(&self, mut message: Bytes) -> Result<Bytes, LinkError> {
        let header = *message.first_chunk().ok_or(LinkError::Gone)?;
        if let Some(id) = NonZeroU64::new(u64::from_le_bytes(header)) {
            if !self.is_bound() {
                self.bind(id).map_err(|error| {
                    tracing::error!(%error, "cannot save the cluster's id, and so cannot join");
                    LinkError::Unanswered
                })?;
            }
            if self.0.header.get().is_some_and(|own| *own != header[..]) {
                return Err(LinkError::Gone);
            }
        }
        Ok(message.split_off(HEADER_BYTES))
    }

    /// Passes on a question from this cluster. Another cluster is told only this node's id.
    pub fn accept(&self, question: Bytes, responder: Responder) -> Option<(Bytes, Responder)> {
        match self.unwrap(question) {
            Ok(question) => return Some((question, responder)),
            Err(LinkError::Gone) => responder.answer(self.wrap([])),
            Err(_) => {}
        }
        None
    }

    /// If another cluster's node answers, the process that was meant is [`LinkError::Gone`].
    pub fn call<Parts: IntoIterator<Item = Bytes>>(
        &self,
        link: &Link,
        to: SocketAddr,
        lane: Lane,
        parts: Parts,
    ) -> impl Future<Output = Result<Bytes, LinkError>> + Send + use<Parts> {
        let (binding, call) = (self.clone(), link.call(to, lane, self.wrap(parts)));
        async move {
            let answer = binding.unwrap(call.await?);
            if matches!(answer, Err(LinkError::Gone)) {
                binding.note_conflict(to);
            }
            answer
        }
    }

    fn note_conflict(&self, with: SocketAddr) {
        let mut conflict = self.0.conflict.lock();
        if conflict.is_none_or(|(_, at)| at.elapsed() >= CONFLICT_PERIOD / 2) {
            *conflict = Some((with, Instant::now()));
            tracing::error!("{}", describe_conflict(with));
        }
    }

    /// What an operator should know, if another cluster's node has answered lately.
    pub fn conflict(&self) -> Option<String> {
        let (with, at) = (*self.0.conflict.lock())?;
        (at.elapsed() < CONFLICT_PERIOD).then(|| describe_conflict(with))
    }
}

fn parse_id(digits: &str) -> Option<NonZeroU64> {
    NonZeroU64::new(u64::from_str_radix(digits, 16).ok()?)
}

fn header_of(id: NonZeroU64) -> Bytes {
    Bytes::copy_from_slice(&id.get().to_le_bytes())
}

fn describe_conflict(with: SocketAddr) -> String {
    format!(
        "the node at {with} belongs to another cluster, which was founded with the same \
         certificates, and is ignored. If --found was given by mistake, stop the nodes of the new \
         cluster, empty their folders and start them with --join"
    )
}
