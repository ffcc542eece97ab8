//! Whose disk this is. Written once, in two copies, so that no one flipped bit loses it.

use bytes::{Buf, BufMut};
use twox_hash::XxHash3_64;

use crate::disk::Buffer;
use crate::{Disk, Error};

/// The pages that the copies take, at the start of the disk.
pub const PAGES: u64 = 2;

const MAGIC: [u8; 8] = *b"STRATUS\n";
const FORMAT: u32 = 1;

/// Every format keeps the magic, the format's number and a checksum of this many bytes where they
/// are now, so that any release can tell a newer disk from a damaged one.
const CHECKED_BYTES: usize = 504;

/// The identity of a disk.
#[derive(Clone, Copy)]
pub struct Superblock {
    pub cluster: u64,
    pub disk_id: u64,
    /// Opens every piece's header. It never leaves the disk, so no payload can contain a header.
    pub secret: u128,
}

impl Superblock {
    /// Reads the identity of `disk`, or gives it a new one.
    ///
    /// A disk that has lost both copies has lost the secret that its records are known by. It
    /// becomes an empty disk with a new id, which the cluster knows how to refill.
    pub fn establish(disk: &dyn Disk, cluster: u64) -> Result<Superblock, Error> {
        let mut unreadable = None;
        for page in 0..PAGES.min(disk.pages()?) {
            match Superblock::read(disk, page) {
                Ok(Some(found)) if found.cluster != cluster => {
                    return Err(Error::OtherCluster { found: found.cluster, expected: cluster });
                }
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                Err(error @ Error::OtherFormat { .. }) => return Err(error),
                Err(error) => unreadable = Some(error),
            }
        }
        if let Some(error) = unreadable {
            return Err(error);
        }
        let secret = u128::from(disk.random()?) << 64 | u128::from(disk.random()?);
        let new = Superblock { cluster, disk_id: disk.random()?, secret };
        disk.truncate(0)?;
        new.write(disk, 0..PAGES)?;
        Ok(new)
    }

    /// The page of a copy that is damaged or unreadable, if there is one.
    pub fn damaged_copy(disk: &dyn Disk) -> Option<u64> {
        (0..PAGES).find(|&page| !matches!(Superblock::read(disk, page), Ok(Some(_))))
    }

    /// Rewrites the copy at `page`. If that fails the other copy still serves, and the next round
    /// of scrubbing tries again.
    pub fn repair(&self, disk: &dyn Disk, page: u64) {
        let _ = self.write(disk, page..page + 1);
    }

    fn read(disk: &dyn Disk, page: u64) -> Result<Option<Superblock>, Error> {
        let mut buffer = Buffer::default();
        let bytes = buffer.pages(1);
        disk.read_uncached(page, bytes)?;
        let (checked, mut checksum) = bytes.split_at(CHECKED_BYTES);
        let Some(mut fields) = checked.strip_prefix(&MAGIC) else { return Ok(None) };
        if checksum.get_u64_le() != XxHash3_64::oneshot(checked) {
            return Ok(None);
        }
        match fields.get_u32_le() {
            FORMAT => Ok(Some(Superblock {
                cluster: fields.get_u64_le(),
                disk_id: fields.get_u64_le(),
                secret: fields.get_u128_le(),
            })),
            found => Err(Error::OtherFormat { found, expected: FORMAT }),
        }
    }

    fn write(&self, disk: &dyn Disk, pages: std::ops::Range<u64>) -> Result<(), Error> {
        let mut buffer = Buffer::default();
        let bytes = buffer.pages(1);
        let (checked, mut checksum) = bytes.split_at_mut(CHECKED_BYTES);
        let mut fields = &mut *checked;
        fields.put_slice(&MAGIC);
        fields.put_u32_le(FORMAT);
        fields.put_u64_le(self.cluster);
        fields.put_u64_le(self.disk_id);
        fields.put_u128_le(self.secret);
        checksum.put_u64_le(XxHash3_64::oneshot(checked));
        for page in pages {
            disk.write(page, bytes)?;
        }
        Ok(disk.flush()?)
    }
}
