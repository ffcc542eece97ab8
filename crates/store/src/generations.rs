//! Detects a copy of the file that is written over it in place, whether older or newer.
//!
//! Each group of records is written with a new *generation*, in one of the superblock's two pages.
//! The pages take turns, and both are read back after the flush. So whenever a copy lands, one of
//! them shows it. Each opening counts from a random number, so no other history has the same ones.

use crate::superblock::{PAGES, Superblock};
use crate::{Disk, Error};

pub struct Generations {
    superblock: Superblock,
    /// What each page may have: one generation, or more after a write that failed or was torn. It is
    /// empty if the page has been neither read nor written.
    expected: [Vec<u64>; PAGES as usize],
    /// The generation of the next group. It also chooses the page.
    next: u64,
    is_lost: bool,
}

impl Generations {
    /// Notes what `disk` has now. `first` has to be random.
    pub fn read(disk: &dyn Disk, superblock: Superblock, first: u64) -> Generations {
        let found = |page| {
            let copies = Superblock::read(disk, page as u64).unwrap_or_default();
            copies.iter().map(|copy| copy.generation).collect()
        };
        Generations {
            superblock,
            expected: std::array::from_fn(found),
            next: first,
            is_lost: false,
        }
    }

    /// Writes the next generation. This comes before the group's other writes, or it could hide a
    /// copy that has overwritten them.
    pub fn begin_group(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        self.write_next_page(disk, self.next)
    }

    /// Writes the last group's generation over that of the group before it, without a flush.
    pub fn repeat_last(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        self.write_next_page(disk, self.next.wrapping_sub(1))
    }

    fn write_next_page(&mut self, disk: &dyn Disk, generation: u64) -> Result<(), Error> {
        if self.is_lost {
            return Err(Error::Lost);
        }
        let page = self.next % PAGES;
        let expected = &mut self.expected[page as usize];
        if !expected.is_empty() && !expected.contains(&generation) {
            expected.push(generation);
        }
        Superblock { generation, ..self.superblock }.write_page(disk, page)
    }

    /// Like [`Generations::begin_group`], with a `generation` that other disks share.
    pub fn begin(&mut self, disk: &dyn Disk, generation: u64) -> Result<(), Error> {
        self.next = generation;
        self.begin_group(disk)
    }

    /// Flushes the group, and fails unless it has reached the right file and that file can be read.
    pub fn end_group(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        disk.flush()?;
        self.expected[(self.next % PAGES) as usize] = vec![self.next];
        self.check(disk)?;
        self.next = self.next.wrapping_add(1);
        Ok(())
    }

    /// Fails if neither page can be read, or if the file has been overwritten: no copy has this
    /// disk's id, or a page's sound copies have another generation. Flipped bits and one unreadable
    /// page are other faults, which [`Generations::repair`] mends.
    pub fn check(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        if !self.is_lost {
            let pages = self.superblock.survey(disk)?;
            let is_other = |(found, expected): (&Vec<u64>, &Vec<u64>)| {
                !(found.is_empty()
                    || expected.is_empty()
                    || found.iter().any(|it| expected.contains(it)))
            };
            self.is_lost = pages.is_none_or(|pages| pages.iter().zip(&self.expected).any(is_other));
        }
        if self.is_lost { Err(Error::Lost) } else { Ok(()) }
    }

    /// Rewrites the damaged pages, the worse one first. If that fails the sound copies still serve,
    /// and the next round of scrubbing tries again.
    pub fn repair(&mut self, disk: &dyn Disk) {
        for page in Superblock::damaged_pages(disk) {
            let expected = &mut self.expected[page as usize];
            let generation = expected.last().copied().unwrap_or(self.next.wrapping_sub(1));
            if (Superblock { generation, ..self.superblock }).write(disk, page..page + 1).is_err() {
                return;
            }
            *expected = vec![generation];
        }
    }
}
