//! What the store needs of a disk.

use std::io;

/// The unit of all reads and writes. No two records share a page, so a torn write harms only its
/// own.
pub const PAGE_BYTES: usize = 4096;

/// An array of pages that grows when it is written past its end.
///
/// Buffers are whole pages, and start at an address that is a multiple of the page size. When a
/// disk is handed to a store, all that can be read from it is already durable.
pub trait Disk: Send + Sync + 'static {
    /// How many pages it has.
    fn pages(&self) -> io::Result<u64>;

    /// How many pages it could grow by.
    fn spare_pages(&self) -> io::Result<u64>;

    /// Fills `buffer`, starting at `page`.
    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The same, from the device itself. A cache would hide rot from the scrubber.
    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes `buffer`, starting at `page`. Until the next flush, any part of it may be lost.
    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()>;

    /// Makes the writes since the last flush durable. After an error they never will be.
    fn flush(&self) -> io::Result<()>;

    /// Fails if opening the disk again would not find what has been flushed. So does a flush.
    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    /// Gives up all but the first `pages`.
    fn truncate(&self, pages: u64) -> io::Result<()>;

    /// A number that nobody could guess. It comes from the disk so that a simulation can seed it.
    fn random(&self) -> io::Result<u64>;
}

/// Memory that is aligned as direct I/O demands.
#[derive(Default)]
pub(crate) struct Buffer(Vec<u8>);

impl Buffer {
    /// Room for `count` pages, which hold whatever they did before.
    pub fn pages(&mut self, count: u64) -> &mut [u8] {
        let bytes = count as usize * PAGE_BYTES;
        if self.0.len() < bytes + PAGE_BYTES {
            self.0 = vec![0; bytes + PAGE_BYTES];
        }
        let skip = self.0.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        &mut self.0[skip..][..bytes]
    }
}

/// The pages that `bytes` take up.
pub(crate) fn pages_for(bytes: usize) -> u64 {
    bytes.div_ceil(PAGE_BYTES) as u64
}
