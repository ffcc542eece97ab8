//! What can go wrong, divided by what the caller should do about it.

use std::io;

/// Why the store could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk is full. No record of the group counts as written.
    #[error("the disk or its budget is full: free some space, or give the node a larger budget")]
    Full,
    /// The record failed its checksum. The store has forgotten it; write it again from a copy.
    #[error("a record failed its checksum")]
    Corrupt,
    /// There is no record of that name.
    #[error("no record has that name")]
    Missing,
    /// The disk reported an error. Nothing of the group counts as written.
    #[error("the disk failed: {0}")]
    Failed(io::Error),
    /// The file is no longer the one that was opened. The store takes no more writes.
    #[error(
        "the file of records was deleted, replaced, truncated or overwritten while it was open"
    )]
    Lost,
    /// Another process has the store open.
    #[error("another process is using this folder: stop it, or give this node its own folder")]
    Locked,
    /// The disk holds another cluster's data, which has been left as it was.
    #[error(
        "this folder holds the data of cluster {found:016x}, not of {expected:016x}: \
         start the node in its own cluster, or give it an empty folder"
    )]
    OtherCluster {
        /// The cluster that the disk belongs to.
        found: u64,
        /// The cluster that tried to open it.
        expected: u64,
    },
    /// The disk is in a format that this release does not read, and has been left as it was.
    #[error(
        "this folder is in storage format {found}, and this release reads format {expected}: \
         run the release that wrote it, or give the node an empty folder"
    )]
    OtherFormat {
        /// The disk's format.
        found: u32,
        /// This release's format.
        expected: u32,
    },
    /// The disk at this position among several is empty, or holds something else.
    #[error(
        "it holds no part of this node's records: check that the right disk is mounted. \
         To change a node's disks, drain it and empty all its folders"
    )]
    NoPart(usize),
    /// Not every part of a striped disk was given.
    #[error(
        "its records are spread over {parts} disks, and each must be given once, by --dir or \
         --data-dir. If a disk is lost, empty all the node's folders"
    )]
    MissingParts {
        /// How many there are.
        parts: usize,
    },
    /// The parts of a striped disk were not written together. They have been left as they were.
    #[error(
        "one of this node's disks is older than the others, or is another node's: put the right \
         one back, or empty all the node's folders"
    )]
    MixedParts,
}

/// For a [`Disk`](crate::Disk) that is made of others. The conversion below reverses it.
impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        match error {
            Error::Full => io::ErrorKind::StorageFull.into(),
            Error::Lost => io::ErrorKind::StaleNetworkFileHandle.into(),
            Error::Failed(error) => error,
            other => io::Error::other(other),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StaleNetworkFileHandle, StorageFull};
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Error::Full,
            StaleNetworkFileHandle => Error::Lost,
            _ => Error::Failed(error),
        }
    }
}
