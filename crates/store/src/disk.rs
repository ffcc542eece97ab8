//! What the store needs of a disk.

use std::io;

use memmap2::MmapMut;

/// The unit of reads and writes. Records never share a page, so a torn write harms only one record.
pub const PAGE_BYTES: usize = 4096;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The smallest buffer that uses huge pages.
const MIN_LARGE_BYTES: usize = 256 << 10;

/// An array of pages that grows when it is written past its end.
///
/// Buffers are whole pages, and start at an address that is a multiple of the page size. When a
/// disk is handed to a store, all that can be read from it is already durable.
pub trait Disk: Send + Sync + 'static {
    /// The disk's size in pages.
    fn pages(&self) -> io::Result<u64>;

    /// How many pages the disk could grow by.
    fn spare_pages(&self) -> io::Result<u64>;

    /// Fills `buffer`, starting at `page`, through a cache. That cache may keep the old contents of
    /// a page that was being written meanwhile.
    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like [`Self::read`], but bypasses the cache.
    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes `buffer`, starting at `page`. Until the next flush, any part of it may be lost.
    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()>;

    /// Makes the writes since the last flush durable. After an error, those writes are lost.
    fn flush(&self) -> io::Result<()>;

    /// Fails if reopening the disk would not find the flushed data. A flush also checks this.
    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    /// Shrinks the disk to `pages` pages.
    fn truncate(&self, pages: u64) -> io::Result<()>;

    /// An unpredictable number. It comes from the disk so that a simulation can seed it.
    fn random(&self) -> io::Result<u64>;
}

/// Memory that is aligned as direct I/O demands.
///
/// A large buffer that is reused is in huge pages. A device pays for each separate range of
/// memory in a request, and direct writes from small pages are slower than buffered ones.
#[derive(Default)]
pub(crate) struct Buffer {
    small: Vec<u8>,
    large: Option<MmapMut>,
    is_reused: bool,
}

impl Buffer {
    /// A buffer that will be reused often enough to justify zeroing a huge page.
    pub fn reused() -> Buffer {
        Buffer { is_reused: true, ..Buffer::default() }
    }

    /// A slice of `count` pages, with arbitrary contents.
    pub fn pages(&mut self, count: u64) -> &mut [u8] {
        let bytes = count as usize * PAGE_BYTES;
        let fits = |memory: &MmapMut| memory.len() >= bytes + HUGE_PAGE_BYTES;
        if self.is_reused && bytes >= MIN_LARGE_BYTES && !self.large.as_ref().is_some_and(fits) {
            self.large = huge_pages(bytes.next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES);
        }
        let (memory, alignment) = match self.large.as_mut().filter(|memory| fits(memory)) {
            Some(memory) => (&mut memory[..], HUGE_PAGE_BYTES),
            None => {
                self.small.resize(self.small.len().max(bytes + PAGE_BYTES), 0);
                (&mut self.small[..], PAGE_BYTES)
            }
        };
        let skip = memory.as_ptr().addr().wrapping_neg() % alignment;
        &mut memory[skip..][..bytes]
    }
}

fn huge_pages(bytes: usize) -> Option<MmapMut> {
    let memory = MmapMut::map_anon(bytes).ok()?;
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::HugePage).ok();
    Some(memory)
}

/// The pages that `bytes` take up.
pub(crate) fn pages_for(bytes: usize) -> u64 {
    bytes.div_ceil(PAGE_BYTES) as u64
}
