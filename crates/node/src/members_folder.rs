//! `members/` in the cluster folder, which is not rolled back or emptied with a node's disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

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
}
