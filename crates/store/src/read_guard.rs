//! Tells a disk that cannot be read at all from a disk with a bad sector.
//!
//! A record on a bad sector is dropped, and its pages are used again. But a controller or a network
//! volume can fail every read for a while, on many machines at once, and dropping records then would
//! destroy copies that are intact. So such a disk takes no more changes, and its node stops. The
//! next opening finds all the records again.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::Disk;
use crate::disk::Buffer;
use crate::superblock;

/// A disk that refuses every change once a read has failed while the superblock was unreadable too.
pub struct ReadGuard<D> {
    disk: D,
    is_unreadable: AtomicBool,
}

impl<D: Disk> ReadGuard<D> {
    pub fn new(disk: D) -> ReadGuard<D> {
        ReadGuard { disk, is_unreadable: AtomicBool::new(false) }
    }

    /// Tries `read` twice, because a failure of the whole disk may have ended before the superblock
    /// was tried.
    fn guard(&self, mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let mut attempt = || {
            read().inspect_err(|error| {
                if error.kind() != io::ErrorKind::UnexpectedEof && !self.can_read_superblock() {
                    self.is_unreadable.store(true, SeqCst);
                }
            })
        };
        attempt().or_else(|_| attempt())
    }

    fn can_read_superblock(&self) -> bool {
        let mut buffer = Buffer::default();
        (0..superblock::PAGES).any(|page| self.disk.read_uncached(page, buffer.pages(1)).is_ok())
    }

    /// The disk, unless it has been unreadable. The error's kind is that of a deleted file.
    fn changeable(&self) -> io::Result<&D> {
        if self.is_unreadable.load(SeqCst) {
            return Err(io::Error::new(io::ErrorKind::StaleNetworkFileHandle, "every read failed"));
        }
        Ok(&self.disk)
    }
}

impl<D: Disk> Disk for ReadGuard<D> {
    fn pages(&self) -> io::Result<u64> {
        self.disk.pages()
    }

    fn spare_pages(&self) -> io::Result<u64> {
        self.disk.spare_pages()
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.guard(|| self.disk.read(page, buffer))
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.guard(|| self.disk.read_uncached(page, buffer))
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.changeable()?.write(page, buffer)
    }

    fn flush(&self) -> io::Result<()> {
        self.changeable()?.flush()
    }

    fn check(&self) -> io::Result<()> {
        self.changeable()?.check()
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.changeable()?.truncate(pages)
    }

    fn random(&self) -> io::Result<u64> {
        self.disk.random()
    }
}
