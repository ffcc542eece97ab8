//! Notices a log that was put back by copying files.
//!
//! A log records the stamp of its own file, which no copy of the file shares. A log that is found
//! in another file is marked as a copy until its voter has caught up. So is one whose
//! [witness](crate::witness) shows that it was overwritten.
//!
//! This only adds evidence. A snapshot of a whole disk keeps the stamp, so every restarted voter is
//! still unproven. And a copy may be complete, so it only ever causes a wait beside an empty disk.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

/// Where a log was last known to be current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The log is new, or of storage format 6, or its disk has no stamps.
    #[default]
    Unknown,
    /// In the file with this stamp.
    File(u64),
    /// In another file.
    Copy,
}

impl Origin {
    pub fn of(stamp: Option<u64>) -> Self {
        stamp.map_or(Self::Unknown, Self::File)
    }

    /// The origin of a log that has been read from a file with `stamp`. A log of storage format 6
    /// counts as a copy, since it may be a backup from before the upgrade.
    pub fn found_in(self, stamp: Option<u64>, was_overwritten: bool) -> Self {
        let is_other_file = stamp.is_some() && self != Self::of(stamp);
        if is_other_file || was_overwritten { Self::Copy } else { self }
    }
}

/// A file's inode, and its time of birth if the file system has one. A copy often gets the inode
/// of the file that was deleted to make room for it.
pub(crate) fn stamp(file: &Metadata) -> u64 {
    let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    born.map_or(0, |born| born.as_nanos() as u64) ^ file.ino()
}
