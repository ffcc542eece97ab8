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
    /// Before the upgrade from storage format 6, and it has stayed in the file with this stamp.
    Upgraded(u64),
}

/// Why a log may be an earlier copy. Logs with different marks were not restored together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    None,
    Copy,
    /// It may be the original, or a backup from before the upgrade.
    Upgraded,
}

impl Origin {
    pub fn of(stamp: Option<u64>) -> Self {
        stamp.map_or(Self::Unknown, Self::File)
    }

    /// The origin of a log that has been read from a file with `stamp`.
    pub fn found_in(self, stamp: Option<u64>, was_overwritten: bool) -> Self {
        match (self, stamp) {
            _ if was_overwritten => Self::Copy,
            (Self::Unknown, Some(stamp)) => Self::Upgraded(stamp),
            (Self::File(own) | Self::Upgraded(own), Some(stamp)) if own != stamp => Self::Copy,
            _ => self,
        }
    }

    /// The origin of this log once its own voter has written it to a file with `stamp`.
    pub fn written_to(self, stamp: Option<u64>) -> Self {
        match self {
            Self::Unknown | Self::File(_) => Self::of(stamp),
            Self::Copy => Self::Copy,
            Self::Upgraded(_) => stamp.map_or(Self::Unknown, Self::Upgraded),
        }
    }

    pub fn mark(self) -> Mark {
        match self {
            Self::Unknown | Self::File(_) => Mark::None,
            Self::Copy => Mark::Copy,
            Self::Upgraded(_) => Mark::Upgraded,
        }
    }
}

/// A file's inode, and its time of birth if the file system has one. A copy often gets the inode
/// of the file that was deleted to make room for it.
pub(crate) fn stamp(file: &Metadata) -> u64 {
    let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    born.map_or(0, |born| born.as_nanos() as u64) ^ file.ino()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgraded_log_keeps_its_mark_through_restarts_until_it_is_copied() {
        let upgraded = Origin::Unknown.found_in(Some(1), false).written_to(Some(2));
        assert_eq!(upgraded.found_in(Some(2), false).mark(), Mark::Upgraded);
        assert_eq!(upgraded.found_in(Some(3), false).mark(), Mark::Copy);
        assert_eq!(upgraded.found_in(Some(2), true).mark(), Mark::Copy);
    }
}
