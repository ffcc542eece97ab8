//! Which clusters have had a second voter, as their cluster folder records it.
//!
//! A founder's copy from before that voter, beside an empty folder, looks just like a new cluster.
//! The cluster folder is not rolled back or emptied with a node's disk, so it can tell them apart.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use crate::cluster_identity::{create_flushed, file_named, ids_named};

const PREFIX: &str = "formed-";

/// The only part of a cluster folder that nodes write.
#[derive(Clone)]
pub struct MembersFolder(PathBuf);

impl MembersFolder {
    /// That of `cluster_folder`. It need not exist yet.
    pub fn inside(cluster_folder: &Path) -> Self {
        Self(cluster_folder.join("members"))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Makes the folder if it is missing, and blocks until that is flushed.
    pub fn create(&self) -> io::Result<&Path> {
        match fs::create_dir(&self.0) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => File::open(self.0.join(".."))?.sync_all()?,
        }
        Ok(&self.0)
    }

    pub(crate) fn formed_clusters(&self) -> io::Result<Vec<NonZeroU64>> {
        ids_named(&self.0, PREFIX)
    }

    /// Records that `cluster` has a second voter, on a thread of its own: a shared folder may hang.
    pub(crate) fn record_formed(self, cluster: NonZeroU64) {
        let record = move || {
            if !file_named(&self.0, PREFIX, cluster).exists()
                && let Err(error) = self.create().and_then(|it| create_flushed(it, PREFIX, cluster))
            {
                warn_unrecorded(&error);
            }
        };
        std::thread::Builder::new().spawn(record).inspect_err(warn_unrecorded).ok();
    }
}

fn warn_unrecorded(error: &io::Error) {
    tracing::warn!(
        "cannot write in members/ of the cluster folder, so a second `stratus found` on an old copy \
         of the founder's folder may go unnoticed: {error}"
    );
}
