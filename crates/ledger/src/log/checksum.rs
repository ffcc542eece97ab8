//! Finds a replica that differs from the leader's, through faulty memory or a bug.
//!
//! From time to time the leader puts a hash of its ledger at the start of an entry. Each node that
//! applies the entry compares that hash with a hash of its own replica.

use std::hash::Hasher as _;
use std::time::Duration;

use postcard::ser_flavors::Flavor;
use twox_hash::XxHash3_64;

use crate::{Decision, Entry, Ledger};

/// The least time between checksums.
pub const CHECKSUM_PERIOD: Duration = Duration::from_secs(10);
/// A byte takes a few nanoseconds to hash, so this keeps hashing under a thousandth of the time.
const CHECKSUM_PERIOD_PER_BYTE: Duration = Duration::from_micros(5);
const BUFFER_BYTES: usize = 8192;

/// Decides when the leader logs a checksum. Checksums are added only to entries that are logged
/// anyway.
#[derive(Default)]
pub struct ChecksumTimer {
    due: Duration,
}

impl ChecksumTimer {
    /// The decision to put first in the entry that follows `ledger`, if one is due.
    pub fn poll(&mut self, ledger: &Ledger, now: Duration) -> Option<Decision> {
        (now >= self.due).then_some(())?;
        let Hasher { hash, bytes, .. } = Hasher::of(ledger);
        self.due = now + CHECKSUM_PERIOD.max(CHECKSUM_PERIOD_PER_BYTE.mul_f64(bytes as f64));
        Some(Decision::Checksum(hash.finish()))
    }
}

impl Ledger {
    /// A hash of the whole ledger.
    pub fn checksum(&self) -> u64 {
        Hasher::of(self).hash.finish()
    }

    /// False if `entry` has a checksum of the ledger at this index, and it is not this ledger's.
    pub(crate) fn matches(&self, entry: &Entry) -> bool {
        match entry.decisions.first() {
            Some(&Decision::Checksum(sum)) if entry.basis == self.index => sum == self.checksum(),
            _ => true,
        }
    }
}

/// Hashes a ledger's encoding without holding it in memory. The encoder hands over a few bytes at
/// a time, and a `BufWriter` would call `memcpy` for each.
#[derive(Default)]
struct Hasher {
    hash: XxHash3_64,
    bytes: usize,
    buffer: Vec<u8>,
}

impl Hasher {
    /// Hashes in the ledger's own format, so that the checksums in an older log still match.
    fn of(ledger: &Ledger) -> Hasher {
        let hash = || postcard::serialize_with_flavor(ledger, Hasher::default());
        ledger.format().scope(hash).expect("a ledger can be encoded")
    }

    fn flush(&mut self) {
        self.hash.write(&self.buffer);
        self.bytes += self.buffer.len();
        self.buffer.clear();
    }
}

impl Flavor for Hasher {
    type Output = Hasher;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        if self.buffer.len() == BUFFER_BYTES {
            self.flush();
        }
        self.buffer.push(byte);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Hasher> {
        self.flush();
        Ok(self)
    }
}
