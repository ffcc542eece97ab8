//! The hashes of revoked tokens, which every node keeps in its cluster folder.
//!
//! A ledger that has gone back to a backup, or was rescued, has the tokens that were revoked after
//! it. The cluster folder does not go back with it, so a node that starts revokes them again. Each
//! hash is the name of an empty file, so nodes can share the folder.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use stratus_node::{Handle, MembersFolder};
use stratus_protocol::{Request, Requester};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::caller::Hash;

const PREFIX: &str = "revoked-";
const POLL_PERIOD: Duration = Duration::from_millis(500);

pub(crate) struct Revocations {
    folder: MembersFolder,
    at_start: OnceCell<BTreeSet<Hash>>,
}

impl Revocations {
    pub fn inside(cluster_folder: &Path) -> Self {
        Self { folder: MembersFolder::inside(cluster_folder), at_start: OnceCell::new() }
    }

    /// Those that the folder had when this node started.
    pub async fn at_start(&self) -> &BTreeSet<Hash> {
        let read = || async {
            let dir = self.folder.path().to_owned();
            let listed = spawn_blocking(move || listed_in(&dir)).await.map_err(io::Error::from);
            listed.flatten().inspect_err(|it| self.warn(it)).unwrap_or_default()
        };
        self.at_start.get_or_init(read).await
    }

    /// Keeps the ledger and the folder at the union of what they have.
    pub async fn keep(&self, node: &Handle) -> Infallible {
        let (mut known, mut is_merged) = (self.at_start().await.clone(), false);
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            let count = is_merged.then_some(known.len());
            let changed = node.inspect(move |view| {
                let revoked = &view.ledger.revoked;
                (count != Some(revoked.len())).then(|| revoked.clone())
            });
            let (true, Ok(Some(revoked))) = (node.ready(), changed.await) else { continue };
            let (unknown, unsaved) = (&known - &revoked, &revoked - &known);
            is_merged = unknown.is_empty();
            if !is_merged {
                node.call(Requester::CLUSTER, Request::RevokeAgain(unknown)).await.ok();
            }
            if !unsaved.is_empty() && self.save_new(unsaved.clone()).await {
                known.extend(unsaved);
            }
        }
    }

    /// Adds those of `hashes` that the folder lacks. Returns whether it has them all now.
    pub async fn save_new(&self, hashes: BTreeSet<Hash>) -> bool {
        let folder = self.folder.clone();
        let write = move || {
            let dir = folder.create()?;
            for name in
                hashes.difference(&listed_in(dir)?).map(|it| BASE64_URL_SAFE_NO_PAD.encode(it))
            {
                File::create(dir.join(format!("{PREFIX}{name}")))?.sync_all()?;
            }
            File::open(dir)?.sync_all()
        };
        let outcome = spawn_blocking(write).await.map_err(io::Error::from).flatten();
        outcome.inspect_err(|it| self.warn(it)).is_ok()
    }

    fn warn(&self, error: &io::Error) {
        static ONCE: std::sync::Once = std::sync::Once::new();
        let dir = self.folder.path().display();
        ONCE.call_once(|| {
            tracing::warn!("cannot use {dir}, so a backup may bring back revoked tokens: {error}");
        });
    }
}

fn listed_in(dir: &Path) -> io::Result<BTreeSet<Hash>> {
    let hash = |name: &str| {
        BASE64_URL_SAFE_NO_PAD.decode(name.strip_prefix(PREFIX)?).ok()?.try_into().ok()
    };
    match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => entries?
            .filter_map(|entry| entry.map(|it| hash(it.file_name().to_str()?)).transpose())
            .collect(),
    }
}
