//! Keeps fixed totals between steps.
//!
//! They are stored in the step's last set of observations, which is its newest, so they are freed with
//! that set at the latest. They serve only the same model, grid and region.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use stratus_grid::{Grid, Region};

use super::Kept;
use crate::{Input, Observations};

/// Updating the totals for one row costs about as much as folding them anew for this many rows.
const ROWS_PER_CHANGE: usize = 6;
/// Recording the totals of this many cells costs about as much as folding those of one row.
const CELLS_PER_ROW: usize = 16;

/// A number that is unique within this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in super::super) struct Identity(u64);

impl Default for Identity {
    fn default() -> Identity {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Identity(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

/// The cache in one set of observations.
#[derive(Debug, Default)]
pub(crate) struct FixedTotals {
    identity: Identity,
    stored: Mutex<Option<Stored>>,
    /// Whether a step with this set has used totals in which a bit had flipped.
    has_flipped: AtomicBool,
}

/// Totals, and the checksum that they had when they were stored.
#[derive(Clone, Debug)]
pub(in super::super) struct Sealed {
    totals: Arc<Kept>,
    checksum: u64,
}

impl Sealed {
    pub fn new(totals: Kept) -> Sealed {
        Sealed { checksum: totals.checksum_from(0), totals: totals.into() }
    }

    /// Whether no bit has flipped, given the checksum of the first so many cells.
    pub fn is_intact(&self, cells: usize, checksum: u64) -> bool {
        checksum.wrapping_add(self.checksum_from(cells)) == self.checksum
    }
}

impl Deref for Sealed {
    type Target = Kept;

    fn deref(&self) -> &Kept {
        &self.totals
    }
}

#[derive(Debug)]
struct Stored {
    /// The model, the grid and the region.
    place: (Identity, Grid, Region),
    /// In the order of their identities.
    sets: Vec<Counted>,
    /// `None` if they were too large or were evicted.
    totals: Option<Sealed>,
}

/// A set that stored totals include.
#[derive(Debug)]
struct Counted {
    identity: Identity,
    original: Weak<FixedTotals>,
    /// Its rows, if they are few enough to be subtracted when the set has expired.
    rows: Option<Observations>,
}

/// What the cache has for a step.
pub(in super::super) enum Found {
    /// The totals of the same sets, unless those are not to be kept.
    Same(Option<Sealed>),
    /// Totals that also include some sets, and lack others. They have left the cache.
    Near {
        totals: Kept,
        expired: Vec<Observations>,
        new: Vec<Observations>,
    },
    Nothing,
}

/// One step's access to the cache.
pub(in super::super) struct Entry<'a> {
    place: (Identity, Grid, Region),
    /// Those that are not empty, in the order of their identities.
    sets: Vec<&'a Observations>,
    newest: &'a FixedTotals,
    /// The most rows that are worth a difference.
    max_changes: usize,
}

impl<'a> Entry<'a> {
    /// `None` if there are no observations. `can_subtract` says whether every fixed field is a sum.
    pub fn new(model: Identity, input: &Input<'a>, can_subtract: bool) -> Option<Entry<'a>> {
        let mut sets = Vec::from_iter(input.observations.iter().filter(|it| it.count() > 0));
        let newest = &*sets.last()?.fixed_totals;
        sets.sort_by_key(|set| set.fixed_totals.identity);
        let rows = input.row_count() + input.region.volume() / CELLS_PER_ROW;
        let max_changes = if can_subtract { rows / ROWS_PER_CHANGE } else { 0 };
        Some(Entry { place: (model, *input.grid, input.region), sets, newest, max_changes })
    }

    pub fn find(&self) -> Found {
        for set in self.sets.iter().rev() {
            let mut slot = set.fixed_totals.lock();
            let Some(stored) = slot.as_ref().filter(|it| it.place == self.place) else { continue };
            let identities = self.sets.iter().map(|set| set.fixed_totals.identity);
            if stored.sets.iter().map(|set| set.identity).eq(identities) {
                return Found::Same(stored.totals.clone());
            }
            return slot.take().and_then(|stored| self.compare(stored)).unwrap_or(Found::Nothing);
        }
        Found::Nothing
    }

    /// `None` if the totals are better folded anew.
    fn compare(&self, Stored { sets, totals, .. }: Stored) -> Option<Found> {
        let (mut live, mut expired, mut new) =
            (self.sets.iter().copied().peekable(), vec![], vec![]);
        for Counted { identity, rows, .. } in sets {
            while let Some(set) = live.next_if(|set| set.fixed_totals.identity < identity) {
                new.push(set.clone());
            }
            if live.next_if(|set| set.fixed_totals.identity == identity).is_none() {
                expired.push(rows.filter(Observations::is_intact)?);
            }
        }
        new.extend(live.cloned());
        let changes: usize = expired.iter().chain(&new).map(Observations::count).sum();
        let totals = totals.filter(|it| changes <= self.max_changes && it.is_intact(0, 0))?;
        Some(Found::Near { totals: Arc::unwrap_or_clone(totals.totals), expired, new })
    }

    pub fn put(&self, totals: Option<Sealed>) {
        let counted = |set: &&Observations| Counted {
            identity: set.fixed_totals.identity,
            original: Arc::downgrade(&set.fixed_totals),
            rows: (totals.is_some() && set.count() <= self.max_changes)
                .then(|| set.without_cache()),
        };
        let sets = self.sets.iter().map(counted).collect();
        *self.newest.lock() = Some(Stored { place: self.place, sets, totals });
    }

    /// Makes the step's rows fail their check, so that its result does not count.
    pub fn report_flip(&self) {
        self.newest.has_flipped.store(true, Ordering::Relaxed);
    }
}

impl FixedTotals {
    fn lock(&self) -> MutexGuard<'_, Option<Stored>> {
        self.stored.lock().expect("nothing panics while it holds the lock")
    }

    /// False once a step has used totals in which a bit had flipped.
    pub fn is_intact(&self) -> bool {
        !self.has_flipped.load(Ordering::Relaxed)
    }

    /// Flips a bit in this byte of the first field's totals.
    #[cfg(test)]
    pub(super) fn flip(&self, byte: usize) {
        let mut stored = self.lock();
        let sealed = stored.as_mut().unwrap().totals.as_mut().unwrap();
        Arc::make_mut(&mut sealed.totals).0[0].0[byte] ^= 4;
    }

    /// The memory of the totals, and of the rows that nothing else keeps.
    pub fn bytes(&self) -> usize {
        let Some(Stored { sets, totals, .. }) = &*self.lock() else { return 0 };
        let expired = sets.iter().filter(|set| set.original.strong_count() == 0);
        let rows: usize = expired.flat_map(|set| &set.rows).map(Observations::memory_bytes).sum();
        rows + totals.as_deref().map_or(0, Kept::bytes)
    }

    /// Frees that memory. The sets stay listed, so that later steps do not record the totals again.
    pub fn evict(&self) {
        if let Some(Stored { sets, totals, .. }) = &mut *self.lock() {
            sets.iter_mut().for_each(|set| set.rows = None);
            *totals = None;
        }
    }
}
