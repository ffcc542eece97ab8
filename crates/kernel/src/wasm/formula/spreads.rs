//! Spreads that have been computed, and wait to be [folded](super::fold).
//!
//! A spread is a *record* of words: a line of weights along x that is padded with zeros, the weights
//! along z, those along y, and then the values of each group. Each image of its observation has a
//! [`Place`].

use std::slice::SliceIndex;

use super::column::{Column, LANES, Line};
use super::simd::Simd;
use crate::wasm::lane::LINE_LANES;

/// The word of a record that has the first weight along z.
pub(super) const ALONG_Z: usize = LINE_LANES;

const X_SHIFT: u32 = 22;
const Y_SHIFT: u32 = 44;

/// The first row and cell of the [ring](super::ring) that a spread reaches, and the number of its
/// record. Places are ordered by those three.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64);

impl Place {
    /// The limits of a place's parts.
    pub const MAX_Y: usize = 1 << (64 - Y_SHIFT);
    pub const MAX_X: usize = 1 << (Y_SHIFT - X_SHIFT);
    pub const MAX_RECORDS: usize = 1 << X_SHIFT;

    #[inline(always)]
    pub fn new(y: i64, x: i64, record: usize) -> Place {
        Place((y as u64) << Y_SHIFT | (x as u64) << X_SHIFT | record as u64)
    }

    #[inline(always)]
    pub fn y(self) -> usize {
        (self.0 >> Y_SHIFT) as usize
    }

    #[inline(always)]
    pub fn x(self) -> usize {
        (self.0 >> X_SHIFT) as usize % Place::MAX_X
    }

    /// How many cells further along the row `next` is.
    #[inline(always)]
    pub fn cells_to(self, next: Place) -> usize {
        next.x() - self.x()
    }

    /// The first place after those that are this many `cells` further along the row.
    #[inline(always)]
    pub fn end_of_cell(self, cells: usize) -> Place {
        Place(((self.0 >> X_SHIFT) + cells as u64 + 1) << X_SHIFT)
    }

    /// Whether `next` has the next record, and is in the same row and at most `cells` further.
    #[inline(always)]
    fn is_followed_by(self, next: Place, cells: usize) -> bool {
        next.0.wrapping_sub(self.0 + 1).rotate_right(X_SHIFT) <= cells as u64
    }
}

/// What some observations of one plane gave to one call of `emit.spread`.
#[derive(Default)]
pub(super) struct Spreads {
    lines: Vec<Line>,
    record_words: usize,
    count: usize,
    /// Each lies within the ring, and names one of the records.
    pub places: Vec<Place>,
}

/// Some of the places of [`Spreads`].
#[derive(Clone, Copy)]
pub(super) struct List<'a> {
    lines: &'a [Line],
    pub record_words: usize,
    pub places: &'a [Place],
    /// For each group, whether the spreads have values for it.
    pub has_values: &'a [bool],
}

impl<'a> List<'a> {
    /// A whole vector may be read from any word of the record, or of the one after it.
    #[inline(always)]
    pub fn record(&self, place: Place) -> *const u64 {
        let number = place.0 as usize % Place::MAX_RECORDS;
        self.lines.as_ptr().cast::<u64>().wrapping_add(number * self.record_words)
    }

    /// The words of a record.
    #[inline(always)]
    pub fn words(&self, place: Place) -> &'a [u64] {
        // SAFETY: each place names one of the records, which `lines` has.
        unsafe { std::slice::from_raw_parts(self.record(place), self.record_words) }
    }

    /// How many of the places, from the first on, each [follow](Place::is_followed_by) the one before.
    #[inline(always)]
    pub fn first_run(&self, cells: usize) -> usize {
        const STEP: usize = 16;
        let (places, mut last) = (self.places, 0);
        while let Some(some) = places[last..].first_chunk::<{ STEP + 1 }>()
            && some[0].y() == some[STEP].y()
            && (0..STEP).fold(true, |all, n| all & some[n].is_followed_by(some[n + 1], cells))
        {
            last += STEP;
        }
        let pairs = places[last..].windows(2);
        last + 1 + pairs.take_while(|it| it[0].is_followed_by(it[1], cells)).count()
    }

    #[inline(always)]
    pub fn part(self, range: impl SliceIndex<[Place], Output = [Place]>) -> List<'a> {
        List { places: &self.places[range], ..self }
    }
}

impl Spreads {
    pub fn clear(&mut self) {
        self.count = 0;
        self.places.clear();
    }

    /// The number of records.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.lines) + size_of::<Place>() * self.places.capacity()
    }

    pub fn all<'a>(&'a self, has_values: &'a [bool]) -> List<'a> {
        List {
            lines: &self.lines,
            record_words: self.record_words,
            places: &self.places,
            has_values,
        }
    }

    /// Appends a record for each of the first `count` lanes. `words` has the column of each word.
    #[inline(always)]
    pub fn push<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        columns: &[Column],
        words: &[usize],
        count: usize,
    ) {
        assert!(words.len().is_multiple_of(LINE_LANES) && self.count + count <= Place::MAX_RECORDS);
        let lines = (self.count + LANES + 1) * words.len() / LINE_LANES + 1;
        if self.lines.len() < lines {
            self.lines.resize(lines, Line::ZEROS);
        }
        let first = self.lines.as_mut_ptr().cast::<u64>().wrapping_add(self.count * words.len());
        for (part, numbers) in words.as_chunks::<N>().0.iter().enumerate() {
            let (mut sources, mut rows) = ([&columns[0]; N], [s.splat(0.0); N]);
            for n in 0..N {
                sources[n] = &columns[numbers[n]];
            }
            let mut target = first.wrapping_add(part * N);
            for index in 0..count.div_ceil(N).min(LANES / N) {
                for n in 0..N {
                    rows[n] = sources[n].get(s, index);
                }
                for &vector in &s.transpose(rows) {
                    // SAFETY: there is room for a whole column of records.
                    unsafe { s.store(target, vector) };
                    target = target.wrapping_add(words.len());
                }
            }
        }
        (self.record_words, self.count) = (words.len(), self.count + count);
    }
}
