//! Which pages are free, and where the next write goes.

use std::collections::{BTreeMap, VecDeque};

/// The smallest hole that is filled with a separate write, in preference to growing the file.
const WORTHWHILE_PAGES: u64 = 64;
/// The most pages that are set aside. An outage can make any number of sound pages fail.
const MAX_SET_ASIDE_PAGES: u64 = 4096;

/// Consecutive pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub first: u64,
    pub pages: u64,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.first + self.pages
    }
}

/// The free-page allocator. Records can be cut anywhere, so every free page is usable, unless a
/// record's header alone needs several.
#[derive(Debug)]
pub struct Space {
    /// The length of each hole by its first page. No two touch.
    holes: BTreeMap<u64, u64>,
    free_pages: u64,
    /// Extents that hold nothing and may have a bad sector, oldest first. They count as used.
    set_aside: VecDeque<Extent>,
    /// Extents that may hold a record which could not be read at the start. They count as used too.
    doubtful: Vec<Extent>,
    end: u64,
}

impl Space {
    /// Pages `start..end`, all free but for `taken`.
    pub fn new(start: u64, end: u64, taken: Vec<Extent>) -> Space {
        let (holes, set_aside, doubtful) = Default::default();
        let mut space = Space { holes, free_pages: 0, set_aside, doubtful, end };
        space.give_back_except(&[Extent { first: start, pages: end - start }], taken);
        space
    }

    /// Takes every free page.
    pub fn take_holes(&mut self) -> Vec<Extent> {
        self.free_pages = 0;
        let holes = std::mem::take(&mut self.holes);
        holes.into_iter().map(|(first, pages)| Extent { first, pages }).collect()
    }

    /// Frees `extents`, which are in order, but for the parts that are `taken`.
    pub fn give_back_except(&mut self, extents: &[Extent], mut taken: Vec<Extent>) {
        taken.sort_by_key(|extent| extent.first);
        let mut taken = taken.into_iter().peekable();
        for extent in extents {
            let mut next = extent.first;
            while let Some(kept) = taken.next_if(|kept| kept.first < extent.end()) {
                self.give_back(Extent { first: next, pages: kept.first - next });
                next = kept.end();
            }
            self.give_back(Extent { first: next, pages: extent.end() - next });
        }
    }

    /// One past the last page.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn used_pages(&self) -> u64 {
        self.end - self.free_pages
    }

    /// Allocates between `min` and `wanted` pages, without growing past `limit`.
    ///
    /// Low pages are used first, so that the end of the file stays free and can be truncated.
    pub fn take(&mut self, min: u64, wanted: u64, limit: u64) -> Option<Extent> {
        let holes = || self.holes.iter().map(|(&first, &pages)| Extent { first, pages });
        let room = limit.saturating_sub(self.end);
        let is_riddled = self.free_pages >= self.end / 4;
        let hole = holes().find(|hole| hole.pages >= wanted).or_else(|| {
            let largest = holes().max_by_key(|hole| hole.pages).filter(|hole| hole.pages >= min)?;
            (largest.pages >= WORTHWHILE_PAGES || is_riddled || room < min).then_some(largest)
        });
        let Some(hole) = hole else {
            let grown = Extent { first: self.end, pages: wanted.min(room) };
            let grown = Some(grown).filter(|grown| grown.pages >= min)?;
            self.end = grown.end();
            return Some(grown);
        };
        let taken = Extent { first: hole.first, pages: wanted.min(hole.pages) };
        self.holes.remove(&hole.first);
        if taken.pages < hole.pages {
            self.holes.insert(taken.end(), hole.pages - taken.pages);
        }
        self.free_pages -= taken.pages;
        Some(taken)
    }

    pub fn give_back(&mut self, extent: Extent) {
        if extent.pages == 0 {
            return;
        }
        self.free_pages += extent.pages;
        let pages = extent.pages + self.holes.remove(&extent.end()).unwrap_or(0);
        match self.holes.range_mut(..extent.end()).next_back() {
            Some((first, before)) if first + *before >= extent.first => {
                assert_eq!(first + *before, extent.first, "a page was freed twice");
                *before += pages;
            }
            _ => drop(self.holes.insert(extent.first, pages)),
        }
    }

    /// Keeps an extent that could not be read out of use, or the next record would be put there.
    pub fn set_aside(&mut self, extent: Extent) {
        self.set_aside.push_back(extent);
        while self.set_aside.iter().map(|it| it.pages).sum::<u64>() > MAX_SET_ASIDE_PAGES
            && let Some(oldest) = self.set_aside.pop_front()
        {
            self.give_back(oldest);
        }
    }

    /// Keeps the free pages among `extents` as they are, so that a later start can read them.
    pub fn set_aside_doubtful(&mut self, extents: &[Extent]) {
        for extent in extents {
            while let Some((&first, &pages)) = self.holes.range(..extent.end()).next_back()
                && first + pages > extent.first
            {
                let (low, high) = (first.max(extent.first), (first + pages).min(extent.end()));
                let kept = Extent { first: low, pages: high - low };
                self.holes.remove(&first);
                self.free_pages -= pages;
                self.give_back_except(&[Extent { first, pages }], vec![kept]);
                self.doubtful.push(kept);
            }
        }
    }

    /// The doubtful extents, in order. No two touch.
    pub fn doubtful(&self) -> Vec<Extent> {
        let mut merged = Space::new(0, 0, Vec::new());
        self.doubtful.iter().for_each(|&extent| merged.give_back(extent));
        merged.take_holes()
    }

    /// Frees the doubtful extents, but for the parts that are `taken`.
    pub fn free_doubtful(&mut self, taken: Vec<Extent>) {
        self.give_back_except(&self.doubtful(), taken);
        self.doubtful.clear();
    }

    pub fn doubtful_pages(&self) -> u64 {
        self.doubtful.iter().map(|extent| extent.pages).sum()
    }

    pub fn set_aside_pages(&self) -> u64 {
        self.set_aside.iter().chain(&self.doubtful).map(|extent| extent.pages).sum()
    }

    /// Frees the extents that were set aside and hold nothing.
    pub fn take_back_set_aside(&mut self) {
        std::mem::take(&mut self.set_aside).into_iter().for_each(|extent| self.give_back(extent));
    }

    /// Moves the end down as far towards `goal` as the pages in use allow.
    pub fn shrink_towards(&mut self, goal: u64) {
        let Some((&first, &pages)) = self.holes.last_key_value() else { return };
        if first + pages == self.end && goal < self.end {
            self.holes.remove(&first);
            self.free_pages -= pages;
            self.end = goal.max(first);
            self.give_back(Extent { first, pages: self.end - first });
        }
    }
}
