//! How far a log's file has been written, as a time that its [witness](crate::witness) can carry.
//!
//! The seconds name the file, and each transaction in it adds a nanosecond. They are from the years
//! 1982 to 2014, so a time that the clock gave, as after `touch`, names no log. A file system with
//! coarser times rounds down, which only loses evidence.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Where redb's header has the numbers of its last two transactions. Each is above all before it.
const TRANSACTIONS_AT: [usize; 2] = [168, 296];
const FIRST_SECOND: u64 = 400_000_000;
/// A prime, so that all of a stamp matters.
const SECONDS: u64 = 999_999_937;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress(pub SystemTime);

impl Progress {
    /// The progress of the log that begins with `header`, in the file with `stamp`.
    pub fn of(stamp: u64, header: &[u8]) -> Self {
        let number = |&at: &usize| header.get(at..)?.first_chunk().copied().map(u64::from_le_bytes);
        let newest = TRANSACTIONS_AT.iter().filter_map(number).max().unwrap_or(0);
        let file = Duration::from_secs(FIRST_SECOND + stamp % SECONDS);
        Self(UNIX_EPOCH + file + Duration::from_nanos(newest))
    }

    /// Whether this is a later state of the same file.
    pub fn is_ahead_of(self, other: Self) -> bool {
        self.0.duration_since(other.0).is_ok_and(|lead| !lead.is_zero() && lead.as_secs() == 0)
    }
}
