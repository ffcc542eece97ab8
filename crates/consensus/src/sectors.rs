//! Reads a log that has a few bad sectors.
//!
//! A page that stays unreadable while the rest of the file can be read is damage, and is read as
//! zeros. The checksums then show whether the log has lost anything. Any other failure may pass, so
//! it stays an error, and the log is kept.

use std::io;

const PAGE_BYTES: usize = 4096;
/// With more unreadable pages than this, the disk is failing as a whole.
const MAX_BAD_PAGES: usize = 8;
/// How many reads in a row must fail on the same pages. A voter tries once a second.
const ATTEMPTS: u32 = 10;

/// The offsets of the pages that the latest reads of a file failed on.
#[derive(Debug, Default)]
pub(crate) struct BadSectors {
    pages: Vec<u64>,
    attempts: u32,
}

impl BadSectors {
    /// Reads a whole file of `length` bytes.
    pub fn read(
        &mut self,
        length: usize,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Vec<u8>> {
        let (mut image, before) = (vec![0; length], std::mem::take(self));
        let Err(error) = read_at(&mut image, 0) else { return Ok(image) };
        let limit = MAX_BAD_PAGES.min(length / PAGE_BYTES / 2);
        for (offset, page) in (0..).step_by(PAGE_BYTES).zip(image.chunks_mut(PAGE_BYTES)) {
            if read_at(page, offset).is_err() {
                page.fill(0);
                self.pages.push(offset);
            }
            if self.pages.len() > limit {
                return Err(error);
            }
        }
        self.attempts = if self.pages == before.pages { before.attempts + 1 } else { 1 };
        if self.pages.is_empty() || self.attempts >= ATTEMPTS { Ok(image) } else { Err(error) }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const PAGES: usize = 64;

    /// Reads a file of ones, whose pages `bad` fail. Returns how many bytes came back as zeros.
    fn read(sectors: &mut BadSectors, bad: Range<usize>) -> Option<usize> {
        let image = sectors.read(PAGES * PAGE_BYTES, |out, offset| {
            out.fill(1);
            let first = offset as usize / PAGE_BYTES;
            let fails = (first..first + out.len() / PAGE_BYTES).any(|page| bad.contains(&page));
            if fails { Err(io::Error::other("bad sector")) } else { Ok(()) }
        });
        Some(image.ok()?.iter().filter(|&&byte| byte == 0).count())
    }

    #[test]
    fn a_page_that_stays_unreadable_is_read_as_zeros() {
        let sectors = &mut BadSectors::default();
        assert!((1..ATTEMPTS).all(|_| read(sectors, 3..4).is_none()));
        assert_eq!(read(sectors, 3..4), Some(PAGE_BYTES));
        assert_eq!(read(sectors, 0..0), Some(0));
        assert_eq!(read(sectors, 3..4), None);
    }

    #[test]
    fn failures_of_a_whole_disk_or_of_changing_pages_are_never_damage() {
        let sectors = &mut BadSectors::default();
        assert!((0..PAGES).all(|_| read(sectors, 0..PAGES).is_none()));
        assert!((0..PAGES).all(|page| read(sectors, page..page + 1).is_none()));
    }
}
