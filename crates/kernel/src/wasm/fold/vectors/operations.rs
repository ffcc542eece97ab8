//! What a form of vectors has to offer.

use std::ops::Range;

use crate::wasm::abi::Word;

/// The lanes in a cache line, and in the widest vector.
pub const LINE_LANES: usize = 8;

/// Adding this rounds a number below [`SMALL`] to an integer, ties to even, and leaves that
/// integer in the low bits. Unlike a conversion, it vectorises on every processor.
pub const ROUNDER: f64 = (3_u64 << 51) as f64;
pub const SMALL: f64 = (1_u64 << 51) as f64;

/// The integer nearest to `value`, which is less than [`SMALL`] in size.
#[inline(always)]
pub fn round_small(value: f64) -> i64 {
    (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

/// A word's place in a table, as the places of its two halves, which is what AVX2 can permute by.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
#[repr(transparent)]
pub struct Index(pub(super) i64);

impl Index {
    #[inline(always)]
    pub fn new(word: usize) -> Index {
        Index((2 * word as i64 + 1) << 32 | (2 * word as i64))
    }

    #[inline(always)]
    pub(super) fn word(self) -> usize {
        (self.0 >> 33) as usize
    }
}

/// Vectors of `N` lanes. Holding one proves that the processor has its instructions.
pub trait Vectors<const N: usize>: Copy {
    type Floats: Copy;

    /// A choice of lanes.
    type Mask: Copy;

    /// Some words, ready to be picked from.
    type Table<'a>: Copy;

    fn table(self, words: &[Word]) -> Self::Table<'_>;

    /// The largest absolute value or a little more; not finite if any value is not. The forms
    /// differ in how much more, so it may only choose between equal ways to fold.
    fn bound<const TABLES: usize>(self, tables: [Self::Table<'_>; TABLES]) -> f64;

    /// The word at each index, and zero beyond the table's end. A form whose tables are limited
    /// takes only indices within that limit.
    fn pick(self, table: Self::Table<'_>, indices: &[Index; N]) -> Self::Floats;

    fn multiply(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn splat(self, value: f64) -> Self::Floats;

    fn load(self, values: &[f64; N]) -> Self::Floats;

    /// Rounds values that are less than [`SMALL`] in size, and adds them.
    fn accumulate(self, lanes: &mut [i64; N], values: Self::Floats);

    /// The lanes whose index lies in `range`.
    fn mask(self, indices: &[Index; N], range: Range<Index>) -> Self::Mask;

    /// The product in the chosen lanes, and zero in the others, whatever their words hold.
    fn multiply_where(self, mask: Self::Mask, words: &[Word; N], by: Self::Floats) -> Self::Floats;

    /// Its last bit differs between the forms, so it too may only choose a way to fold.
    fn add_squares(self, sums: Self::Floats, values: Self::Floats) -> Self::Floats;

    /// The sum of all the lanes, with the same caution.
    fn total<const VECTORS: usize>(self, vectors: [Self::Floats; VECTORS]) -> f64;
}
